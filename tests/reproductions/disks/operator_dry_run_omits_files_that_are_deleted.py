#!/usr/bin/python3
"""`accept-loss --dry-run` omits files that `accept-loss --delete-affected-files` then deletes.

Trigger: two of five nodes do not return from a shutdown. As the runbook "Lost data" says, the
operator waits until `node list` shows every surviving node as up, and runs `--dry-run`. The
control waits 35 s more.
"""

import os
import re
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def preview_and_accept_loss(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 5, "stop_timeout_seconds=3")
    observer = machines[0]
    time.sleep(3)
    files = write_files(machines, "shot", 800, 100 * KIB, thread_count=5)
    time.sleep(8)
    run_in_parallel(Machine.stop_node, machines[3:])
    run_in_parallel(Machine.stop_node, machines[:3])
    run_in_parallel(Machine.start_node, machines[:3])
    assert poll_until(
        lambda: sum(node["state"] == "up" for node in observer.get_status().get("nodes", [])) == 3,
        60,
    )
    time.sleep(38 if IS_CONTROL else 3)
    preview = observer.try_command("accept-loss", "--dry-run")
    if preview.returncode != 0:
        return "expected a complete list or an error, got an error"
    listed_paths = re.findall(r'affected: "/(.*)"', preview.stdout)
    listed_directories = tuple(path for path in listed_paths if f"/{path}".endswith("/"))
    observer.run_command("accept-loss", "--delete-affected-files")
    missing = call_with_timeout(
        lambda: [name for name in files if not os.path.exists(observer.mount / name)], 40
    )
    assert isinstance(missing, list) and missing, f"expected lost files, got {missing}"
    if unlisted := [
        name
        for name in missing
        if name not in listed_paths and not name.startswith(listed_directories)
    ]:
        raise PromiseBroken(
            f"expected all {len(missing)} lost files or their directories in --dry-run, got "
            f"{len(listed_paths)} paths that omit {len(unlisted)}, such as {unlisted[0]}"
        )
    return f"expected all {len(missing)} lost files or their directories in --dry-run, got all"


run_scenario(preview_and_accept_loss)
