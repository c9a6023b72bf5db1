#!/usr/bin/python3
"""Two controllers are restored from live backups, and the removal of the third stops the cluster.

Trigger: the backup of node1 copied etcd's database after its log, as `cp -a` can, and node2 is
lost. The two members form a quorum with different contents. One controller takes the term, but
IsExcludedFromMajority needs two other answers, so node1's member never catches up. `node remove`
restarts both members. If that ends the term, IsStoredByMajority fails forever, and no replacement
can join. --control copies the database and the log at the same time.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)

DATABASE_PATH = "etcd/data/member/snap/db"


def signal_processes(command_part: str, number: signal.Signals) -> None:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if command_part in path.read_text():
                os.kill(int(path.parent.name), number)


def restore_two_controllers(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 5, disk_size="128M",
        machine_settings={2: ["has_disk=false", "is_controller=true"]},
    )
    files = write_files(machines, "shot", 20, 20 * KIB)
    time.sleep(3)
    signal_processes(f"{root_directory}/", signal.SIGSTOP)
    for machine in machines[:2]:
        subprocess.run(["cp", "-a", "lib", "backup"], check=True, cwd=machine.directory)
    signal_processes(f"{root_directory}/", signal.SIGCONT)
    time.sleep(3)
    if not IS_CONTROL:
        directory = machines[1].directory
        signal_processes(f"{directory}/", signal.SIGSTOP)
        shutil.copy(directory / "lib" / DATABASE_PATH, directory / "backup" / DATABASE_PATH)
        signal_processes(f"{directory}/", signal.SIGCONT)
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)
    for machine in machines[:2]:
        subprocess.run("rm -r lib && mv backup lib", shell=True, check=True, cwd=machine.directory)

    run_in_parallel(Machine.start_node, machines[:2] + machines[3:])
    time.sleep(3)
    run_in_parallel(lambda machine: machine.try_command("node", "trust-disk"), machines[:2])
    failure = find_read_failure(machines[0], files, timeout=60)
    assert failure is None, failure

    machines[0].run_command("node", "remove", "node2")
    time.sleep(6)
    if not poll_until(lambda: machines[0].get_status().get("active_controller"), 60):
        warnings = machines[0].get_status()["warnings"]
        remedies = {warning["code"]: warning["remedy"] for warning in warnings}
        raise PromiseBroken(f"expected an active controller within 60 s, got {remedies}")
    return "expected an active controller, got one"


run_scenario(restore_two_controllers)
