"""Programs that keep their descriptors and mappings while the node of one mount crashes.

`crash_workloads.py MOUNT PEER_MOUNT` runs them until its input ends, and prints a report.
"""

import collections
import concurrent.futures
import errno
import json
import mmap
import multiprocessing
import os
import random
import sys
from pathlib import Path

TEXTURE = random.Random(0).randbytes(2**24)
# The errors of a call that a crash has interrupted, or whose descriptor has lost writes.
CRASH_ERRORS = (errno.ECONNABORTED, errno.ENOTCONN, errno.EINTR, errno.EIO)
stop_event = multiprocessing.Event()


def read_texture(mount, _peer):
    with open(mount / "texture", "rb") as file, mmap.mmap(file.fileno(), 0,
                                                          access=mmap.ACCESS_READ) as mapping:
        while True:
            offset = random.randrange(len(TEXTURE))
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            yield lambda: (os.pread(file.fileno(), 2**18, offset) == TEXTURE[offset:][:2**18]
                           and mapping[-offset] == TEXTURE[-offset])


def read_version(mount, peer):
    """A descriptor that stays open sees each write that a peer has closed."""
    with open(mount / "version", "rb") as file:
        def compare_version(version):
            with open(peer / "version", "r+b") as peer_file:
                peer_file.write(version)
            return os.pread(file.fileno(), 100, 0) == version

        for index in range(sys.maxsize):
            yield lambda: compare_version(b"%d" % index)


def follow_directory(mount, peer):
    """A directory is found only under the name that a peer has just given it."""
    def move_directory(old_name, new_name):
        (peer / old_name).rename(peer / new_name)
        return (mount / new_name).is_dir() and not (mount / old_name).exists()

    while True:
        yield lambda: move_directory("a/shot", "b/shot")
        yield lambda: move_directory("b/shot", "a/shot")


def publish_frames(mount, peer):
    def publish_frame(name, content):
        (mount / f"{name}.tmp").write_bytes(content)
        (mount / f"{name}.tmp").rename(mount / name)
        return (peer / name).read_bytes() == content

    while True:
        yield lambda: publish_frame(f"frames/{random.randrange(50)}", random.randbytes(20000))


def append_records(mount, peer):
    """Each record is stored at most once, and exactly once if its close has succeeded."""
    def append_record(record):
        try:
            with open(mount / "log", "ab") as file:
                file.write(record)
        finally:
            count = (peer / "log").read_bytes()[-1000:].count(record)
            assert count <= 1
        return count == 1

    for index in range(sys.maxsize):
        yield lambda: append_record(b"<%d>" % index)


def claim_jobs(mount, peer):
    """Of two renames of one name, at most one succeeds."""
    def rename_job(directory):
        try:
            (directory / "jobs/new").rename(directory / "jobs/taken")
        except FileNotFoundError:
            return 0
        return 1

    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        def race_renames():
            (peer / "jobs/new").touch()
            renames = [pool.submit(rename_job, directory) for directory in (mount, peer)]
            concurrent.futures.wait(renames)
            return sum(rename.result() for rename in renames) == 1

        while True:
            yield race_renames


def run_workload(workload, mount, peer):
    """Returns the count of each outcome."""
    outcomes = collections.Counter()
    for step in workload(mount, peer):
        try:
            outcomes["ok" if step() else "wrong answer"] += 1
        except OSError as error:
            outcomes[errno.errorcode[error.errno]] += 1
        if stop_event.is_set():
            break
    return outcomes


def main():
    mount, peer = map(Path, sys.argv[1:])
    for name in ("a/shot", "b", "frames", "jobs"):
        (peer / name).mkdir(parents=True)
    for name, content in (("texture", TEXTURE), ("version", b""), ("log", b"")):
        (peer / name).write_bytes(content)
    workloads = (read_texture, read_version, follow_directory, publish_frames, append_records,
                 claim_jobs)
    with concurrent.futures.ProcessPoolExecutor(len(workloads)) as pool:
        runs = {workload.__name__: pool.submit(run_workload, workload, mount, peer)
                for workload in workloads}
        print("started", flush=True)
        sys.stdin.read()
        stop_event.set()
    outcomes = {name: run.result() for name, run in runs.items()}
    permitted = {"ok", *map(errno.errorcode.get, CRASH_ERRORS)}
    violations = [name for name, counts in outcomes.items() if set(counts) - permitted]
    print(json.dumps({"violations": violations, "outcomes": outcomes}))


if __name__ == "__main__":
    main()
