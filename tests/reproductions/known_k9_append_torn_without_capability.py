#!/usr/bin/python3
"""One writev with O_APPEND is contiguous at any size, whatever other nodes append.

Trigger: node 2 runs without CAP_DAC_READ_SEARCH, as in a default container or without root. It
and node 0 append records of 300 segments. There is no fault.
Control: node 2 keeps the capability.
"""

import collections
import itertools
import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, restart_node_with_prefix, run_case

SEGMENT_COUNT = 300
SEGMENT_SIZE = 10
RECORD_SIZE = SEGMENT_COUNT * SEGMENT_SIZE
APPEND_RECORDS = """
sizes = []
with open(path, 'ab', buffering=0) as file:
    for number in range(500):
        try:
            sizes.append(os.writev(file.fileno(), [b'%d-%07d;' % (index, number)] * segment_count))
        except OSError:
            pass
"""


def check_appends(cluster):
    if not IS_CONTROL:
        try:
            restart_node_with_prefix(cluster, 2, "setpriv", "--bounding-set=-dac_read_search")
        except subprocess.CalledProcessError as error:
            assert b"CAP_DAC_READ_SEARCH" in error.stderr, error.stderr
            return Verdict(True, "no torn record", "a node that refuses to start")
    (cluster.mounts[0] / "log").touch()
    writers = [
        Program(path=cluster.mounts[index] / "log", index=index, segment_count=SEGMENT_COUNT)
        for index in (0, 2)
    ]
    for writer in writers:
        writer.send_source(APPEND_RECORDS)
    for writer in writers:
        assert not writer.read_result(150).error
    segments = (cluster.mounts[1] / "log").read_bytes().split(b";")[:-1]
    run_counts = collections.Counter(segment for segment, _ in itertools.groupby(segments))
    torn_count = sum(count > 1 for count in run_counts.values())
    short_count = sum(
        size != RECORD_SIZE for writer in writers for size in writer.run_source("sizes")
    )
    return Verdict(
        torn_count == 0,
        "no torn record",
        f"{torn_count} of {len(run_counts)} torn, and {short_count} short writes",
    )


run_case(check_appends)
