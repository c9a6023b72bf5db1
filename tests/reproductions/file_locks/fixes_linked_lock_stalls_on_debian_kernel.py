#!/usr/bin/python3
"""DUR-1: the removal of a lock name commits the stores through its holder's mappings.

On Debian 12's kernel, a program locks a file by linking it to a lock name, stores through a
mapping, and unlinks the name. Its node then crashes. The unlink takes the whole commit timeout of
1 s and commits nothing. Trigger: the name is a link to the mapped file. --control links another.
"""

import search_path  # noqa: F401
from known_support import (
    IS_CONTROL,
    Program,
    Verdict,
    enter_preemptible_kernel,
    run_case,
)

HOLDER_SOURCE = """
os.chdir(directory)
os.link(linked_name, 'lock')
mapping = mmap.mmap(os.open('data', os.O_RDWR), 0)
mapping[:] = b'new'
start_time = time.monotonic()
os.unlink('lock')
os.kill(node_pid, 9)
duration = time.monotonic() - start_time
"""


def check_mapped_store(cluster):
    for name in ("data", "other"):
        (cluster.mounts[0] / name).write_bytes(b"old")
    holder = Program(
        directory=cluster.mounts[3],
        linked_name="other" if IS_CONTROL else "data",
        node_pid=cluster.get_pid(3),
    )
    holder.run_source(HOLDER_SOURCE)
    contents = (cluster.mounts[0] / "data").read_bytes()
    duration = holder.run_source("duration")
    return Verdict(contents == b"new", b"new", f"{contents} after an unlink of {duration:.2f} s")


enter_preemptible_kernel()
run_case(check_mapped_store, node_count=4, settings={"disk_prewrite_size": 0})
