#!/usr/bin/python3
"""A takeover that a crash interrupts is repeated, and leaves one history.

Trigger: node0's etcd hangs just after the takeover has restored the map, node3 starts, and node0
then crashes and restarts. Once health is ok, node3 is restarted in order.
The control leaves out the hang and the crash.
"""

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


def interrupt_takeover(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=5")
    successor, *former_controllers, late_node = machines
    files = write_files(machines, "before", 8, 20 * KIB)
    late_node.stop_node()
    run_in_parallel(Machine.kill_node, machines[:3])
    time.sleep(1)
    for machine in former_controllers:
        shutil.rmtree(machine.directory / "lib/etcd")
    run_in_parallel(Machine.start_node, former_controllers)
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    successor.start_node()
    # The PID namespace has only this cluster's processes, and only node0 runs a member.
    etcd_process_id = int(subprocess.check_output(["pgrep", "--exact", "etcd"]))
    assert poll_until(
        lambda: any("restoring a node's map" in machine.read_log() for machine in machines),
        timeout=40,
        interval=0.005,
    )
    time.sleep(0.15)  # The restored map is committed, and no node has been admitted yet.
    if not IS_CONTROL:
        os.kill(etcd_process_id, signal.SIGSTOP)
    late_node.start_node()
    if not IS_CONTROL:
        successor.kill_node()
        time.sleep(1)
        successor.start_node()
    assert poll_until(lambda: late_node.read_log().count("joined as node") == 2, 60)
    run_in_parallel(Machine.wait_for_health, machines)
    files |= write_files(machines, "after", 8, 20 * KIB)

    late_node.stop_node()
    late_node.start_node()
    late_node.try_command("node", "wait", "--timeout", 20)
    if failure := find_read_failure(successor, files, 15):
        raise PromiseBroken(f"expected all files, got {successor.describe_status()}, and {failure}")
    return "expected all files, got all files"


run_scenario(interrupt_takeover, 300)
