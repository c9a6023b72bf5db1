#!/usr/bin/python3
"""`wutong interrupted` lists incomplete files and omits closed ones.

Trigger: "mapped" is half written through a mapping, after its descriptor was closed, by a
program that is killed. "rewritten" is written again and closed after its first writer was
killed. "closed" is closed just before its node crashes.
Control: the descriptor stays open, there is no rewrite, and the crash comes 1 s after the close.
"""

import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, run_wutong

MAP_FILE = """
descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
os.ftruncate(descriptor, 8192)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 8192, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
"""


def check_list(cluster):
    mount = cluster.mounts[2]
    mapper, writer = Program(path=mount / "mapped"), Program(path=mount / "rewritten")
    mapper.run_source(MAP_FILE + ("" if IS_CONTROL else "os.close(descriptor)"))
    mapper.run_source("ctypes.memset(address, 1, 4096)")
    mapper.kill_process()
    writer.run_source("file = open(path, 'wb', buffering=0); file.write(b'half'); os.fsync(file)")
    writer.kill_process()
    time.sleep(1)
    if not IS_CONTROL:
        (mount / "rewritten").write_bytes(b"complete")
    time.sleep(1)
    with open(mount / "closed", "wb", buffering=0) as file:
        file.write(b"complete")
        os.fsync(file)
    if IS_CONTROL:
        time.sleep(1)
    cluster.kill_nodes(2)
    time.sleep(6)
    output = run_wutong("interrupted", cluster.mounts[0]).stdout
    names = [name for name in ("mapped", "rewritten", "closed") if f"/{name}" in output]
    expected_names = ["mapped", "rewritten"] if IS_CONTROL else ["mapped"]
    return Verdict(names == expected_names, expected_names, names)


run_case(check_list)
