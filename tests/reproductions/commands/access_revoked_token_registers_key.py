#!/usr/bin/python3
"""The token of a removed controller registers a new key through a controller that was paused.

Trigger: of five controllers, one is paused while another is removed. The removed machine runs
`node rekey` with its own token as the paused one resumes. That one checks the token against its
old keyring, without a lease, and the active controller does not check the issuer again.
Control: the paused controller resumes and rejoins before the rekey.
"""

import os
import signal
import subprocess
import time
import tomllib

import search_path  # noqa: F401
from access_support import IS_CONTROL, SetupError, run_case, run_in_child, poll_until

REMOVED_INDEX, PAUSED_INDEX = 3, 4


def check_revocation(workspace):
    cluster = workspace.start_cluster(3)

    def run_on_node(index, *arguments, **options):
        return cluster.run_wutong(*arguments, "--config", cluster.get_config_path(index), **options)

    host = tomllib.loads(cluster.get_config_path(0).read_text())["address"].split(":")[0]
    for index in (REMOVED_INDEX, PAUSED_INDEX):
        settings = [
            "is_controller=true",
            "has_disk=false",
            "data_directory=data",
            "runtime_directory=.",
            "web_address=",
        ]
        run_on_node(
            index,
            "join",
            "--name",
            f"node{index}",
            "--address",
            f"{host}:18{index}00",
            "--mount",
            cluster.directory / f"mnt/{index}",
            *(f"--set={setting}" for setting in settings),
            input=run_on_node(0, "token").stdout,
        )
        time.sleep(3)
        run_on_node(0, "node", "wait", "--timeout", 40)
    for command in (["start"], ["wait", "--timeout", 50]):
        for index in (REMOVED_INDEX, PAUSED_INDEX):
            run_on_node(index, "node", *command)

    run_on_node(REMOVED_INDEX, "node", "stop")
    token = run_on_node(REMOVED_INDEX, "token").stdout.strip()
    os.kill(cluster.get_pid(PAUSED_INDEX), signal.SIGSTOP)
    time.sleep(6)
    if not poll_until(
        lambda: (
            run_on_node(0, "node", "remove", f"node{REMOVED_INDEX}", check=False).returncode == 0
        ),
        30,
    ):
        raise SetupError("node remove did not succeed within 30 s")
    time.sleep(10)
    (cluster.mounts[0] / "secret").write_text("written after the removal")
    if IS_CONTROL:
        os.kill(cluster.get_pid(PAUSED_INDEX), signal.SIGCONT)
        time.sleep(5)
    rekey = subprocess.Popen(
        [
            cluster.program,
            "node",
            "rekey",
            token,
            "--config",
            cluster.get_config_path(REMOVED_INDEX),
        ],
        stderr=subprocess.DEVNULL,
    )
    time.sleep(2)
    os.kill(cluster.get_pid(PAUSED_INDEX), signal.SIGCONT)

    expected = "the removed controller's token is refused"
    if rekey.wait(40) != 0:
        return True, expected, "a refusal"
    run_on_node(REMOVED_INDEX, "node", "start")
    contents = run_in_child((cluster.directory / f"mnt/{REMOVED_INDEX}/secret").read_text, 40)
    return False, expected, f"a new key, with which the removed machine reads {contents!r}"


run_case(check_revocation, timeout=205)
