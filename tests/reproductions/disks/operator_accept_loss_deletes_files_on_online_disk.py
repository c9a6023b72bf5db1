#!/usr/bin/python3
"""`accept-loss` deletes files that are intact on the online disk of a node that was removed and
returned.

Trigger: node3 is down, and the operator runs the printed remedy `node remove`. node4 is lost
during the repair. node3 returns with its intact disk through `node rekey`. No file changes
meanwhile, and only one disk is ever lost. The control leaves out `node remove`.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    MIB,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    poll_until,
    write_files,
)


def return_removed_node(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 5, machine_settings={0: ["has_disk=false"]})
    observer, removed, lost = machines[0], machines[3], machines[4]
    time.sleep(3)
    files = write_files(machines[1:], "shot", 400, MIB)
    removed.kill_node()
    time.sleep(8)
    if not IS_CONTROL:
        assert poll_until(
            lambda: observer.try_command("node", "remove", removed.name).returncode == 0, 30
        )
    lost.kill_node()
    time.sleep(4)
    assert observer.get_status()["unavailable_groups"], "the repair ended before node4 was killed"
    removed.run_command("node", "rekey", observer.issue_token())
    removed.start_node()
    if not poll_until(lambda: observer.get_status().get("unavailable_groups") == [], 45, 1):
        observer.try_command("accept-loss", "--delete-affected-files")
    if failure := find_read_failure(observer, files):
        raise PromiseBroken(f"expected 400 files with one lost disk, got {failure}")
    return "expected 400 files with one lost disk, got all"


run_scenario(return_removed_node)
