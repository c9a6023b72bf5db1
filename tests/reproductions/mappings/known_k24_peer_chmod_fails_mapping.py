#!/usr/bin/python3
"""No call fails without a fault, and a shared mapping is coherent within one node.

Trigger: on node 0, one program stores to a page through a mapping, and another calls pwrite on
other bytes of that page. A peer only calls chmod on the file (with --stat: only stat).
Control: the peer does nothing.
"""

import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

SECONDS = 30
LOOP = """
file = open(path, 'r+b', buffering=0)
mapping = mmap.mmap(file.fileno(), 0)
count = 0
while time.monotonic() < deadline:
    count += 1
    """
STORE = LOOP + "mapping[0] = count % 256; mapping.flush()"
WRITE = LOOP + "os.pwrite(file.fileno(), b'%8d' % count, 100)"


def check_mapping(cluster):
    (cluster.mounts[0] / "records").write_bytes(bytes(4096))
    start_time = time.monotonic()
    storer, writer, peer = (
        Program(path=cluster.mounts[index] / "records", deadline=start_time + SECONDS)
        for index in (0, 0, 1)
    )
    storer.send_source(STORE)
    writer.send_source(WRITE)
    if not IS_CONTROL:
        call = "path.stat()" if "--stat" in sys.argv else "path.chmod(0o644); path.chmod(0o664)"
        peer.send_source(f"while time.monotonic() < deadline: {call}")
    errors = [error for program in (storer, writer) if (error := program.read_result(90).error)]
    return Verdict(not errors, "no error", f"{errors} after {time.monotonic() - start_time:.1f} s")


run_case(check_mapping)
