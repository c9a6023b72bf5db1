#!/usr/bin/python3
"""On Linux 6.1, write, fsync and close succeed, and the file has zeros instead of the data.

Trigger: a write through an O_RDWR descriptor is delayed after it has copied its first page, here
by a page fault on its source, a mapped file of a briefly paused third node. Meanwhile a peer
rewrites the file in two writes, and a local process calls stat after each. The script runs itself
through scripts/run-on-debian-kernel.sh, unless --this-kernel is given. With --control, nothing
calls stat.
"""

import subprocess
import sys
import time
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

GUEST_TIMEOUT, HEADER_SIZE, WRITE_SIZE = 300, 100, 8192
# One etcd member starts several times faster than three under emulation.
SETTINGS = {
    "is_controller": False,
    "0:is_controller": True,
    "0:address": "127.61.0.1:27400",
    "controllers": ["127.61.0.1:27400"],
    "2:has_disk": False,
}
PREPARE_WRITE = """
source = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
source.madvise(mmap.MADV_RANDOM)
source[0]
descriptor = os.open(path, os.O_RDWR)
"""


def check_contents(cluster):
    path, peer_path, _ = (mount / "output" for mount in cluster.mounts)
    path.write_bytes(b"o" * WRITE_SIZE)
    (cluster.mounts[0] / "source").write_bytes(b"x" * WRITE_SIZE)
    writer = Program(path=path, source_path=cluster.mounts[2] / "source")
    writer.run_source(PREPARE_WRITE)
    with open(peer_path, "r+b", buffering=0) as peer_file, cluster.keep_nodes_paused(2):
        writer.send_source("os.pwrite(descriptor, source, 0)")
        time.sleep(0.5)
        peer_file.truncate(0)
        for size in (HEADER_SIZE, 4 * WRITE_SIZE):
            peer_file.write(b"y" * size)
            if not IS_CONTROL:
                path.stat()
    written_size = writer.read_result().value
    writer.run_source("os.fsync(descriptor); os.close(descriptor)")
    zero_count = peer_path.read_bytes()[:written_size].count(0)
    return Verdict(zero_count == 0, f"no NUL in the {written_size} written bytes", str(zero_count))


if "--this-kernel" in sys.argv:
    run_case(check_contents, settings=SETTINGS)
result = subprocess.run(
    ["timeout", str(GUEST_TIMEOUT), "scripts/run-on-debian-kernel.sh", Path(__file__).resolve(),
     "--this-kernel", *sys.argv[1:]],
    stdout=subprocess.PIPE,
    text=True,
)
verdict_lines = [line for line in result.stdout.splitlines() if line.startswith("expected ")]
print(*verdict_lines[-1:] or [f"{result.stdout}expected a result from the guest, got none"])
sys.exit(result.returncode if verdict_lines and result.returncode in (0, 1) else 2)
