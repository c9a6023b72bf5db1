#!/usr/bin/python3
"""A former holder recovers if it closes the locked file, and opens and locks it again.

Trigger: the holder also has a read-only mapping of the file, from a descriptor that never had the
lock. Its node is killed and restarted.
Control: it has no mapping.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

MAP_FILE = """
with open(path) as file:
    ctypes.CDLL(None).mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), None)
"""
LOCK_FILE = "descriptor = os.open(path, os.O_RDONLY); fcntl.flock(descriptor, fcntl.LOCK_EX)"


def check_recovery(cluster):
    (cluster.mounts[0] / "index").write_bytes(b"x" * 4096)
    holder = Program(path=cluster.mounts[3] / "index")
    if not IS_CONTROL:
        holder.run_source(MAP_FILE)
    holder.run_source(LOCK_FILE)
    cluster.kill_nodes(3)
    cluster.start_node(3)
    holder.try_source("os.close(descriptor)")
    holder.run_source(LOCK_FILE)
    error = holder.try_source("time.sleep(2); path.with_name('output').write_bytes(b'x')").error
    return Verdict(not error, "a successful write", error or "no error")


run_case(check_recovery, 4, "256M", settings={"3:has_disk": False})
