#!/usr/bin/python3
"""On Linux 6.1, the write-back of a mapped page undoes a local write to other bytes of it.

Trigger (no peer uses the file): a write through an O_RDWR descriptor is delayed after it has copied
its first page, here by a page fault on its source, a mapped file of a briefly paused third node.
Meanwhile a local process calls fstat, and stores to a header in that page through a mapping. The
script runs itself through scripts/run-on-debian-kernel.sh, unless --this-kernel is given. With
--control, nothing calls fstat.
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
    "0:address": "127.61.0.2:27400",
    "controllers": ["127.61.0.2:27400"],
    "2:has_disk": False,
}
PREPARE_WRITE = """
source = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
source.madvise(mmap.MADV_RANDOM)
source[0]
descriptor = os.open(path, os.O_RDWR)
"""
PREPARE_STORE = """
descriptor = os.open(path, os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
mapping[0]
"""


def check_contents(cluster):
    path, peer_path, _ = (mount / "table" for mount in cluster.mounts)
    path.write_bytes(b"o" * 2 * WRITE_SIZE)
    (cluster.mounts[0] / "source").write_bytes(b"x" * WRITE_SIZE)
    writer = Program(path=path, source_path=cluster.mounts[2] / "source")
    writer.run_source(PREPARE_WRITE)
    mapper = Program(path=path)
    mapper.run_source(PREPARE_STORE)
    # The next fstat finds a new st_mtime, for which the kernel drops the cached pages.
    writer.run_source(f"os.pwrite(descriptor, b'o', {2 * WRITE_SIZE - 1})")
    with cluster.keep_nodes_paused(2):
        writer.send_source(f"os.pwrite(descriptor, source, {HEADER_SIZE})")
        time.sleep(0.5)
        if not IS_CONTROL:
            mapper.run_source("os.fstat(descriptor)")
        mapper.run_source("mapping[:6] = b'header'")
    assert writer.read_result().value == WRITE_SIZE
    writer.run_source("os.fsync(descriptor); os.close(descriptor)")
    mapper.run_source("mapping.flush(); mapping.close(); os.close(descriptor)")
    stored_size = peer_path.read_bytes().count(b"x")
    return Verdict(stored_size == WRITE_SIZE, f"{WRITE_SIZE} written bytes", str(stored_size))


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
