#!/usr/bin/python3
"""'accept-loss' stops halfway with a bare "Not a directory" if /lost+found is a symbolic link or a
file.

Trigger: /lost+found is a link to another directory, and two disks are lost. In the control it is
a directory.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_in_parallel,
    run_scenario,
    write_files,
)


def accept_loss(root_directory: Path) -> str:
    observer, *_ = machines = create_cluster(root_directory, 5)
    # The two disks may have no stripe of any one directory.
    for name in ("shot", "second", "third", "fourth"):
        write_files(machines, name, 500, 50, thread_count=5)
    path = observer.mount / "lost+found"
    assert (
        call_with_timeout(lambda: path.mkdir() if IS_CONTROL else path.symlink_to("shot"), 20)
        is None
    )
    observer.run_command("fsck")
    run_in_parallel(Machine.kill_node, machines[3:])
    time.sleep(6)
    result = observer.try_command("accept-loss", "--delete-affected-files", timeout=120)
    if result.returncode != 0:
        raise PromiseBroken(
            f"expected a clean file system, got {result.stderr.strip()!r}, "
            f"and from fsck {observer.try_command('fsck').stderr.strip()!r}"
        )
    assert "reattached:" in result.stdout, "the loss left no inode without an entry"
    return "expected a clean file system, got it"


run_scenario(accept_loss)
