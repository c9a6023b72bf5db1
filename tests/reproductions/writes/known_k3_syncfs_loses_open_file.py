#!/usr/bin/python3
"""After a successful syncfs, the earlier writes survive a crash of the node.

Trigger: a program overwrites an open file and calls syncfs; its node is then killed.
Control: the program calls fsync instead.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_durability(cluster):
    (cluster.mounts[2] / "state").write_bytes(b"old")
    writer = Program(path=cluster.mounts[2] / "state")
    writer.run_source("descriptor = os.open(path, os.O_WRONLY); os.write(descriptor, b'new')")
    function_name = "fsync" if IS_CONTROL else "syncfs"
    return_value = writer.run_source(f"ctypes.CDLL(None).{function_name}(descriptor)")
    cluster.kill_nodes(2)
    contents = (cluster.mounts[0] / "state").read_bytes()
    return Verdict(
        return_value != 0 or contents == b"new",
        f"b'new' or an error from {function_name}",
        f"{contents} after it returned {return_value}",
    )


run_case(check_durability)
