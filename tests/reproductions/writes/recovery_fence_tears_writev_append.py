#!/usr/bin/python3
"""A fence tears a writev of 128 segments with O_APPEND, and the call succeeds.

The faults are those of known_k9_fence_tears_append.py.
Trigger: the record is 64 pairs of a 16-byte header and a payload. Control: it is one buffer of
the same size.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_for_fence, wait_until

RECORD_SIZE = 64 * MIB


def check_append(cluster):
    for name in ("log", "other"):
        (cluster.mounts[0] / name).touch()
    peer, writer = (Program(path=cluster.mounts[index] / "log") for index in (0, 3))
    writer.run_source("other_file = open(path.with_name('other'), 'ab')")
    writer.run_source(f"file = open(path, 'ab', buffering=0); record = b'w' * {RECORD_SIZE}")
    writer.run_source(
        "segments = [record]"
        if IS_CONTROL
        else f"segments = [record[:16], record[:{MIB - 16}]] * 64"
    )
    io_path = Path(f"/proc/{cluster.get_pid(3)}/io")

    def get_read_byte_count():
        return int(io_path.read_text().split()[1])

    initial_byte_count = get_read_byte_count()
    writer.send_source("(os.writev(file.fileno(), segments), file.close())[0]")
    wait_until(lambda: get_read_byte_count() > initial_byte_count + 4 * MIB, 20, interval=0.0002)
    with cluster.keep_nodes_paused(3):
        if not IS_CONTROL:
            wait_for_fence(cluster, 3)
            (cluster.mounts[4] / "other").read_bytes()
        time.sleep(0.5)
        cluster.pause_node(4)
    time.sleep(0.8)
    peer.send_source("with open(path, 'ab') as file: file.write(b'PEER')")
    time.sleep(0.2)
    cluster.resume_node(4)
    result = writer.read_result()
    assert not peer.read_result().error, "the peer's append failed"
    contents = (cluster.mounts[1] / "log").read_bytes()
    is_contiguous = b"PEER" not in contents[contents.find(b"w"):contents.rfind(b"w")]
    return Verdict(
        b"PEER" in contents and (is_contiguous or bool(result.error)),
        "a contiguous record, a short write or an error",
        f"write = {result.error or result.value}, with the peer's record at offset "
        f"{contents.find(b'PEER')} of {len(contents)}",
    )


run_case(check_append, 5, settings={"3:has_disk": False, "4:has_disk": False})
