#!/usr/bin/python3
"""When close returns, the file is on two machines, also while a replica is down.

Trigger: a program writes a file, keeps it open, and never flushes it. Another user fills the
cluster until ENOSPC, and deletes the filler; with --seek, a local reader calls lseek(SEEK_HOLE)
instead, as cp does. The node of a replica is then lost, and the program closes the file.
--control leaves out the filler.
"""

import contextlib
import sys
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    MIB,
    Program,
    Verdict,
    get_path_info,
    list_replica_indexes,
    run_case,
)


def close_without_replica(cluster):
    path = cluster.mounts[0] / "frame"
    writer = Program(path=path)
    writer.run_source("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)")
    marker = writer.run_source("(marker := os.urandom(64))")
    writer.run_source("os.write(descriptor, marker * 16384)")
    if IS_CONTROL:
        pass
    elif "--seek" in sys.argv[1:]:
        Program(path=path).run_source("os.lseek(os.open(path, os.O_RDONLY), 0, os.SEEK_HOLE)")
    else:
        filler = cluster.mounts[1] / "filler"
        with contextlib.suppress(OSError):
            filler.write_bytes(b"x" * 200 * MIB)
        filler.unlink()
    time.sleep(20)  # A substitute copies the writes of the last seconds.
    [group] = get_path_info(path)["data_groups"]
    lost_index = list_replica_indexes(group)[0]
    cluster.kill_nodes(lost_index)
    time.sleep(5)
    writer.run_source("os.fsync(descriptor); os.close(descriptor)")
    copy_count = sum(
        marker in (cluster.get_data_directory(index) / "disk").read_bytes()
        for index in {3, 4, 5} - {lost_index}
    )
    return Verdict(copy_count == 2, "the data on 2 running machines", f"{copy_count}")


run_case(close_without_replica, 6, "128M", DISKLESS_CONTROLLERS)
