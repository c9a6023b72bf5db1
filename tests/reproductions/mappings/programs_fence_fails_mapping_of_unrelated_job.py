#!/usr/bin/python3
"""After a pause, a job that held no lock and had nothing uncommitted loses its later stores.

Trigger: a job's loader thread opens and maps a file, and exits. The node is paused until it is
fenced, while an unrelated process holds a flock on another file. No peer touches the mapped file.
After the rejoin, the job stores to it. With --control, nobody holds a file lock.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

MAP_FILE = """
from concurrent.futures import ThreadPoolExecutor
with ThreadPoolExecutor() as executor:
    descriptor = executor.submit(os.open, path, os.O_RDWR).result()
mapping = mmap.mmap(descriptor, 0)
"""
STEPS = ["mapping[:3] = b'new'", "mapping.flush()", "mapping[8192]"]


def check_store(cluster):
    (cluster.mounts[3] / "cache").write_bytes(b"old" * 8192)
    holder = Program(path=cluster.mounts[3] / "unrelated.lock")
    holder.run_source("descriptor = os.open(path, os.O_CREAT | os.O_RDWR)")
    if not IS_CONTROL:
        holder.run_source("fcntl.flock(descriptor, fcntl.LOCK_EX)")
    job = Program(path=cluster.mounts[3] / "cache")
    job.run_source(MAP_FILE)
    with cluster.keep_nodes_paused(3):
        wait_for_fence(cluster, 3)
    cluster.wait_for_recovery(60)
    errors = [error for source in STEPS if (error := job.try_source(source).error)]
    job.kill_process()
    contents = (cluster.mounts[0] / "cache").read_bytes()[:3]
    return Verdict(
        not errors and contents == b"new", "b'new' and no error", f"{contents} and {errors}"
    )


run_case(check_store, 4, settings={"3:has_disk": False})
