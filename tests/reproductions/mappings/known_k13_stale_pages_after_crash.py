#!/usr/bin/python3
"""Without a lease, a node answers nothing from its caches, the kernel's included.

Trigger: programs on node 2 have a file open and cached. The node is killed (with --pause:
paused). A peer rewrites and closes the file. A mapping and sendfile on node 2 then return the
old contents.
Control: no fault.
"""

import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

SETUP = """
file = open(path, 'rb', buffering=0)
mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
pipe_output, pipe_input = os.pipe()
"""
READS = {
    "pread": "os.pread(file.fileno(), 3, 0)",
    "mmap": "mapping[:3]",
    "sendfile": "os.read(pipe_output, os.sendfile(pipe_input, file.fileno(), 0, 3))",
}


def check_reads(cluster):
    (cluster.mounts[0] / "asset").write_bytes(b"old")
    readers = {name: Program(path=cluster.mounts[2] / "asset") for name in READS}
    for reader in readers.values():
        reader.run_source(SETUP)
    for name, reader in readers.items():
        assert reader.run_source(READS[name]) == b"old"
    if not IS_CONTROL:
        cluster.pause_node(2) if "--pause" in sys.argv else cluster.kill_nodes(2)
    with open(cluster.mounts[0] / "asset", "r+b") as file:
        file.write(b"new")
    time.sleep(5)
    results = {name: reader.try_source(READS[name], 3) for name, reader in readers.items()}
    values = {name: result.error or result.value for name, result in results.items()}
    return Verdict(b"old" not in values.values(), "b'new', an error or a stall", values)


run_case(check_reads)
