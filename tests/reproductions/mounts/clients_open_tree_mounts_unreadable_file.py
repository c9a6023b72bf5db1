#!/usr/bin/python3
"""A bind mount of an existing file is readable.

Trigger (no fault, no race): a peer has renamed a file whose old name node 0 once cached. Three
seconds later, node 0 binds the new name with open_tree(2), as container runtimes and mount(8)
2.39 do. With --control, it uses mount(2).
"""

import errno
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, check_result, libc, run_case

AT_FDCWD, CLONE_NEWNS = -100, 0x20000
MS_BIND, MS_REC, MS_PRIVATE = 0x1000, 0x4000, 0x40000
OPEN_TREE_CLONE, MOVE_MOUNT_F_EMPTY_PATH = 1, 4


def check_bind_mount(cluster):
    local, peer = cluster.mounts[:2]
    (peer / "scene.new").write_text("scene")
    time.sleep(0.5)
    for _ in range(3):
        (local / "scene.new").stat()
    (peer / "scene.new").rename(peer / "scene.usd")
    time.sleep(3)
    source, target = local / "scene.usd", cluster.directory / "volume"
    target.touch()
    check_result(libc.unshare(CLONE_NEWNS))
    check_result(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))
    if IS_CONTROL:
        check_result(libc.mount(bytes(source), bytes(target), None, MS_BIND, None))
    else:
        tree = check_result(libc.open_tree(AT_FDCWD, bytes(source), OPEN_TREE_CLONE))
        check_result(libc.move_mount(tree, b"", AT_FDCWD, bytes(target), MOVE_MOUNT_F_EMPTY_PATH))
    results = []
    for _ in range(3):
        try:
            results.append(target.read_text())
        except OSError as error:
            results.append(errno.errorcode[error.errno])
        time.sleep(1)
    return set(results) != {
        "scene"
    }, f"expected 'scene' from three reads of the bind mount, got {results}"


run_case(check_bind_mount, 3)
