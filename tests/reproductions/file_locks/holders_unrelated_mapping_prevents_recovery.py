#!/usr/bin/python3
"""The former holder of an OFD lock recovers if it closes the file, and opens and locks it again.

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
LOCK_FILE = """
import struct
descriptor = os.open(path, os.O_RDWR)
fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
"""
WRITE_OUTPUT = "time.sleep(2); path.with_name('output').write_bytes(b'x')"


def check_recovery(cluster):
    (cluster.mounts[0] / "index").write_bytes(b"x" * 4096)
    holder = Program(path=cluster.mounts[3] / "index")
    holder.run_source(LOCK_FILE)
    # The node recognizes an OFD lock once it has outlasted the close of another descriptor.
    holder.run_source("open(path).close()" if IS_CONTROL else MAP_FILE)
    cluster.kill_nodes(3)
    cluster.start_node(3)
    holder.try_source("os.close(descriptor)")
    holder.run_source(LOCK_FILE)
    error = holder.try_source(WRITE_OUTPUT).error
    return Verdict(not error, "a successful write", error or "no error")


run_case(check_recovery, 4, "128M", settings={"3:has_disk": False})
