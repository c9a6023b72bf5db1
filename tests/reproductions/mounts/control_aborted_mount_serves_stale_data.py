#!/usr/bin/python3
"""The kernel's cached answers are invalidated before a peer can change the item.

Trigger: `umount -f` on the busy mount of a running node, which aborts its connection. A peer
then rewrites a file and creates another, and a program that is still in the mount looks at both.
An error is correct. --control uses `wutong umount`.
"""

import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check, run_wutong
from remote_interpreter import RemoteInterpreter

OLD_RESULTS = {"os.pread(file.fileno(), 9, 0)": "b'old'", "os.stat('created').st_size": "ENOENT"}


def check_caches(cluster):
    for attempt in range(1, 4):
        directory, peer_directory = (cluster.mounts[index] / f"shot{attempt}" for index in (2, 0))
        directory.mkdir()
        (directory / "frame").write_text("old")
        time.sleep(2)
        reader = RemoteInterpreter(directory / "frame", "rb")
        cluster.processes.append(reader.process)
        reader.evaluate_expression("os.chdir(os.path.dirname(path))")
        for expression, old_result in [*OLD_RESULTS.items()] * 2:
            assert reader.evaluate_expression(expression) == old_result
        if IS_CONTROL_RUN:
            run_wutong("umount", cluster.mounts[2], timeout=30)
        else:
            subprocess.run(
                ["umount", "-f", "-c", cluster.mounts[2]], capture_output=True, timeout=30
            )
        (peer_directory / "frame").write_text("new")
        (peer_directory / "created").touch()
        stale_results = [
            old_result
            for expression, old_result in OLD_RESULTS.items()
            if reader.evaluate_expression(expression) == old_result
        ]
        if stale_results:
            return (
                False,
                f"expected current answers or errors after the peer's close, got {stale_results}",
            )
        reader.process.kill()
        cluster.stop_node(2)
        cluster.start_node(2)
        cluster.wait_for_recovery(30)
    return True, "expected no stale answer in 3 attempts, got none"


run_check(check_caches, 3)
