"""Clients that write files for many seconds, so that a fault usually finds them open.

Each file belongs to one child process, which ends by closing it or by being killed. Nothing reads
these files before the end of the campaign, because a peer's read would make them durable.
"""

import json
import os
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path

from local_cluster import run_wutong

from .file_calls import check_write_size, open_for_reading, read_all_bytes
from .history import Recorder

SLOW_DIRECTORY = "slow"
MAX_WRITE_COUNT = 6
WRITE_SIZES = (20, 700, 9000, 70_000, 1_200_000)
WRITER_COUNT = 10  # On each node.
OPEN_FLAGS = {"O_SYNC": os.O_SYNC, "O_DSYNC": os.O_DSYNC}
WRITE_FLAGS = {"RWF_SYNC": os.RWF_SYNC, "RWF_DSYNC": os.RWF_DSYNC}
FLUSH_FUNCTIONS = {"fsync": os.fsync, "fdatasync": os.fdatasync}
SYNCHRONOUS_METHODS = (*OPEN_FLAGS, *WRITE_FLAGS, *FLUSH_FUNCTIONS)
# The final calls on each file that must fail if it has lost writes.
LOSS_PROBES = ("slow_fsync", "slow_link")


def generate_prefix(path: str, size: int) -> bytes:
    """No byte is zero, so that a hole differs from the data."""
    return random.Random(path).randbytes(size + -size % 4)[:size].replace(b"\0", b"\1")


def sync_path(path: str) -> None:
    descriptor = open_for_reading(path)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_slowly(root: Path, record_directory: Path, node: int) -> None:
    """Writes one file. Exits without closing it after an error."""
    recorder, generator = Recorder(record_directory, node), random.Random()
    path = f"{SLOW_DIRECTORY}/{generator.getrandbits(48):012x}"
    method = generator.choice([None, generator.choice(SYNCHRONOUS_METHODS)])
    flags = os.O_CREAT | os.O_WRONLY | generator.choice([0, os.O_APPEND])

    def run_or_die(name: str, call: Callable[[], object], **arguments: object) -> object:
        operation = recorder.run_operation(name, path, call, open_time=open_time, **arguments)
        if operation.error is not None:
            os.kill(os.getpid(), signal.SIGKILL)
        return operation.result

    def write_piece() -> None:
        check_write_size(os.pwritev(descriptor, [piece], offset, WRITE_FLAGS.get(method, 0)),
                         len(piece))
        if method in FLUSH_FUNCTIONS:
            FLUSH_FUNCTIONS[method](descriptor)

    open_time, offset = time.time(), 0
    descriptor = run_or_die("slow_create",
                            lambda: os.open(root / path, flags | OPEN_FLAGS.get(method, 0)))
    if generator.random() < 0.3:
        run_or_die("directory_fsync", lambda: sync_path(str(root / SLOW_DIRECTORY)))
    for _ in range(generator.randint(1, MAX_WRITE_COUNT)):
        piece = generate_prefix(path, offset + generator.choice(WRITE_SIZES))[offset:]
        run_or_die("slow_write", write_piece, size=offset + len(piece), method=method)
        offset += len(piece)
        time.sleep(generator.choice([0.05, 0.5, 2, 8]))
    if generator.random() < 0.8:
        run_or_die("slow_close", lambda: os.close(descriptor))
    os.kill(os.getpid(), signal.SIGKILL)


def run_slow_writers(root: Path, record_directory: Path, node: int,
                     is_finished: Callable[[], bool]) -> None:
    running_count = 0
    while running_count > 0 or not is_finished():
        if running_count == WRITER_COUNT or is_finished():
            assert os.waitstatus_to_exitcode(os.wait()[1]) == -signal.SIGKILL
            running_count -= 1
            continue
        if os.fork() == 0:
            write_slowly(root, record_directory, node)
        running_count += 1
        time.sleep(0.1)


def measure_file(path: str) -> list[int]:
    """Returns the size, the length of the correct prefix, and the number of wrong nonzero bytes."""
    contents = read_all_bytes(path)
    expected = generate_prefix(path, len(contents))
    offsets = [] if contents == expected else [
        offset for offset, byte in enumerate(contents) if byte != expected[offset]]
    return [len(contents), min(offsets, default=len(contents)),
            sum(contents[offset] != 0 for offset in offsets)]


def list_interrupted_names(mount: Path) -> list[str]:
    return [os.path.basename(file["path"])
            for failure in json.loads(run_wutong("interrupted", mount, "--json").stdout)
            for file in failure["files"]]


def link_and_unlink(path: str) -> None:
    link_path = f"{path}.link"
    os.link(path, link_path)
    os.unlink(link_path)


def read_slow_files(recorder: Recorder) -> None:
    """The working directory must be the campaign's root."""
    mount = next(filter(Path.is_mount, Path.cwd().parents))
    for name in os.listdir(SLOW_DIRECTORY):
        path = f"{SLOW_DIRECTORY}/{name}"
        recorder.run_operation("slow_read", path, lambda: measure_file(path))
    recorder.run_operation("interrupted", f"{SLOW_DIRECTORY}/",
                           lambda: list_interrupted_names(mount))
    for name in os.listdir(SLOW_DIRECTORY):
        path = f"{SLOW_DIRECTORY}/{name}"
        recorder.run_operation("slow_fsync", path, lambda: sync_path(path))
        recorder.run_operation("slow_link", path, lambda: link_and_unlink(path))
