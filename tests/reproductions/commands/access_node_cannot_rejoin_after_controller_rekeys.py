#!/usr/bin/python3
"""A node that was off while each controller got a new key never rejoins, and names no remedy.

Trigger: "Replace a key" on the three controllers in turn, while a workstation is stopped. Its
own key stays valid. Joining is accepted, and so is any message that names `rekey` or the
keyring.
Control: only two controllers get a new key.
"""

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case

WORKSTATION_INDEX = 3


def check_rejoin(workspace):
    cluster = workspace.start_cluster(4, f"{WORKSTATION_INDEX}:has_disk=false")

    def run_on_node(index, *arguments, **options):
        return cluster.run_wutong(*arguments, "--config", cluster.get_config_path(index), **options)

    run_on_node(WORKSTATION_INDEX, "node", "stop")
    for index in range(2 if IS_CONTROL else 3):
        token = run_on_node((index + 1) % 3, "token").stdout
        run_on_node(index, "node", "stop")
        run_on_node(index, "node", "rekey", input=token)
        run_on_node(index, "node", "start")
        run_on_node(index, "node", "wait", "--timeout", 50)

    start = run_on_node(WORKSTATION_INDEX, "node", "start", check=False)
    wait = run_on_node(WORKSTATION_INDEX, "node", "wait", "--timeout", 40, check=False)
    status = run_on_node(WORKSTATION_INDEX, "status", check=False).stdout
    messages = (
        start.stderr
        + status
        + run_on_node(WORKSTATION_INDEX, "doctor", check=False).stdout
        + cluster.read_log(WORKSTATION_INDEX)
    )
    remedies = [line.strip() for line in status.splitlines() if "remedy" in line]
    return (
        wait.returncode == 0 or "rekey" in messages or "keyring" in messages,
        "the workstation joins within 40 s, or names the keys as the cause",
        f"joined={wait.returncode == 0}, cluster health {cluster.get_status()['health']}, "
        f"{remedies}",
    )


run_case(check_rejoin, timeout=210)
