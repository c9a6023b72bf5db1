#!/usr/bin/python3
"""Write reserves its space, so close does not fail with ENOSPC.

Trigger: two nodes have disks of 16 GiB and a third one of 128 MiB. A node with a large disk
crashes while programs on a workstation each write a file of 50 MiB. No repair has started.
Control: no crash.
"""

import collections

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

WRITE_FILE = """
size = 0
for _ in range(25):
    size += os.write(descriptor, bytes(1 << 20))
"""


def check_close(cluster):
    writers = [Program(path=cluster.mounts[3] / f"frame{index}") for index in range(8)]
    for writer in writers:
        writer.run_source("descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)")
        writer.run_source(WRITE_FILE + "os.fsync(descriptor)")
    if not IS_CONTROL:
        cluster.kill_nodes(2)
    for writer in writers:
        writer.send_source(WRITE_FILE)
    errors = collections.Counter()
    for writer in writers:
        assert writer.read_result(90), "a write did not return within 90 s"
        if error := writer.try_source("os.close(descriptor)", 90).error:
            errors[error] += writer.run_source("size") > 0
    return Verdict(errors.total() == 0, "no failed close after an accepted write", dict(errors))


run_case(check_close, 4, "16G", {"3:has_disk": False, "0:disk_size": "128M"})
