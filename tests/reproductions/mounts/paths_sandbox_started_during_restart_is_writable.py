#!/usr/bin/python3
"""Each mount namespace keeps its `ro` flag (docs/deployment.md, "Stopped nodes").

Trigger: sandboxes with a read-only view, as from ProtectSystem=strict, start while the node
starts. Control: they start just before it.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, wait_until
from names_support import enter_mount_namespace, get_outcome

ROUND_COUNT = 5
MAX_SANDBOX_COUNT = 150


def start_sandbox(mount):
    process = subprocess.Popen(
        ["unshare", "--mount", "--propagation", "slave", "sh", "-ec",
         'mount -ic -o remount,bind,ro none "$0"; echo started; read -r line', mount],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return [process] if process.stdout.readline() == b"started\n" else []


def check_sandboxes(cluster):
    directory, mount = cluster.directory.parent, cluster.mounts[2]
    enter_mount_namespace()
    subprocess.run(["mount", "--make-shared", "--bind", directory, directory], check=True)
    cluster.start()
    for round_index in range(ROUND_COUNT):
        cluster.stop_node(2)
        processes = [process for _ in range(10 if IS_CONTROL else 0)
                     for process in start_sandbox(mount)]
        with ThreadPoolExecutor(1) as pool:
            start = pool.submit(cluster.start_node, 2)
            while not IS_CONTROL and not start.done() and len(processes) < MAX_SANDBOX_COUNT:
                processes += start_sandbox(mount)
        assert processes
        wait_until(lambda: cluster.is_node_ready(2))
        outcomes = [get_outcome(Path(f"/proc/{process.pid}/root{mount}/new").touch)
                    for process in processes]
        for process in processes:
            process.communicate(b"\n")
        if set(outcomes) != {"EROFS"}:
            counts = {outcome: outcomes.count(outcome) for outcome in outcomes}
            return Verdict(False, "EROFS in each sandbox", f"{counts} in round {round_index}")
    return Verdict(True, "EROFS in each sandbox", "EROFS in each")


run_case(check_sandboxes, starts_cluster=False)
