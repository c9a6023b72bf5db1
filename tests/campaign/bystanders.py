"""Clients that write without a lock, beside an unrelated lock holder on the same node.

No peer uses their files before the end of the campaign, so a fence must keep all their writes.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterator

from . import faults as injectors
from .file_calls import open_for_reading
from .history import DISCONNECTION_ERRORS, Fault, Operation, Recorder, Violation
from .mappings import copy_memory, map_file
from .slow_writers import generate_prefix, measure_file
from .workload import UNRECORDED_DIRECTORY

# No recorded listing shows it, so it need not exist in a campaign without these clients.
BYSTANDER_DIRECTORY = f"{UNRECORDED_DIRECTORY}/bystanders"
WRITE_COUNT = 5
LARGE_WRITE_SIZE = 2_500_000  # The kernel splits it into three requests.
SMALL_WRITE_SIZE = 9000
CLOSE_DELAY_SECONDS = 0.2
MAX_LOCK_SECONDS = 20
POLL_SECONDS = 0.1
SLEEPING_OPERATIONS = ("unlocked_write", "idle_lock")  # Their durations are no stalls.


def format_path(role: str, file_id: int) -> str:
    return f"{BYSTANDER_DIRECTORY}/{role}-{file_id:012x}"


def generate_file_id() -> int:
    return random.randrange(1, 1 << 48)


def generate_writes(path: str, write_size: int) -> Iterator[tuple[int, bytes]]:
    """Yields each offset and its data, then sleeps, so that a fault finds uncommitted writes."""
    contents = generate_prefix(path, WRITE_COUNT * write_size)
    for offset in range(0, len(contents), write_size):
        yield offset, contents[offset:offset + write_size]
        time.sleep(random.choice([0.05, 0.5, 0.5, 4]))


def write_file(descriptor: int, path: str, write_size: int) -> None:
    for _, data in generate_writes(path, write_size):
        while data:  # A fence may shorten a split write.
            data = data[os.write(descriptor, data):]


@contextlib.contextmanager
def close_afterwards(descriptor: int) -> Iterator[int]:
    """If the node has exited, the close replaces the EIO of a failed page fault with ENOTCONN."""
    try:
        yield descriptor
    finally:
        os.close(descriptor)


class Bystanders:
    """The clients of one node. Each step must run in a process of its own."""

    def __init__(self) -> None:
        # 0 until the first file exists. The memory of a multiprocessing.RawValue would be reused
        # for the next node once the parent process has freed this object.
        self._locked_file_id = ctypes.c_int64.from_buffer(mmap.mmap(-1, mmap.PAGESIZE))

    def list_steps(self) -> list[Callable[[Recorder], None]]:
        return [self._render_large_file, self._publish_temporary_file, self._store_to_mapping,
                self._run_exiting_job, self._write_locked_file, self._hold_idle_lock]

    def _render_large_file(self, recorder: Recorder) -> None:
        def render_file() -> None:
            with close_afterwards(os.open(path, os.O_CREAT | os.O_WRONLY)) as descriptor:
                write_file(descriptor, path, LARGE_WRITE_SIZE)

        path = format_path("rendered", generate_file_id())
        recorder.run_operation("unlocked_write", path, render_file,
                               size=WRITE_COUNT * LARGE_WRITE_SIZE)

    def _publish_temporary_file(self, recorder: Recorder) -> None:
        """The node cannot tell this O_EXCL create and rename from the use of a lock file."""
        def publish_file() -> None:
            descriptor, temporary_path = tempfile.mkstemp(dir=UNRECORDED_DIRECTORY)
            with open(descriptor, "wb") as file:
                file.write(generate_prefix(path, SMALL_WRITE_SIZE))
                file.flush()
                time.sleep(CLOSE_DELAY_SECONDS)
            os.rename(temporary_path, path)

        path = format_path("published", generate_file_id())
        recorder.run_operation("unlocked_write", path, publish_file, size=SMALL_WRITE_SIZE)

    def _store_to_mapping(self, recorder: Recorder) -> None:
        def store_contents() -> None:
            with close_afterwards(os.open(path, os.O_CREAT | os.O_RDWR)) as descriptor:
                os.ftruncate(descriptor, size)
                with map_file(descriptor, is_writable=True) as mapping:
                    for offset, data in generate_writes(path, SMALL_WRITE_SIZE):
                        with memoryview(mapping)[offset:offset + len(data)] as destination:
                            copy_memory(data, destination)
                    mapping.flush()

        path, size = format_path("mapped", generate_file_id()), WRITE_COUNT * SMALL_WRITE_SIZE
        recorder.run_operation("unlocked_write", path, store_contents, size=size)

    def _run_exiting_job(self, recorder: Recorder) -> None:
        """The job exits without a close, so no error can tell it of a dropped write."""
        def write_and_exit() -> None:
            try:
                descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
                os.write(descriptor, generate_prefix(path, SMALL_WRITE_SIZE))
            except OSError as error:
                os._exit(error.errno)
            time.sleep(CLOSE_DELAY_SECONDS)
            os._exit(0)

        def run_job() -> None:
            if (pid := os.fork()) == 0:
                write_and_exit()
            if error_number := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]):
                raise OSError(error_number, os.strerror(error_number))
            with close_afterwards(open_for_reading(path)) as descriptor:
                os.fsync(descriptor)  # Fails if the node exited before the job.

        path = format_path("unclosed", generate_file_id())
        recorder.run_operation("unlocked_write", path, run_job, size=SMALL_WRITE_SIZE)

    def _write_locked_file(self, recorder: Recorder) -> None:
        """Writes the file that `_hold_idle_lock` locks next."""
        def write_contents() -> None:
            with close_afterwards(os.open(path, os.O_CREAT | os.O_WRONLY)) as descriptor:
                os.fsync(descriptor)  # The holder must find the name after a crash too.
                self._locked_file_id.value = file_id
                write_file(descriptor, path, SMALL_WRITE_SIZE)

        path = format_path("locked", file_id := generate_file_id())
        recorder.run_operation("unlocked_write", path, write_contents,
                               size=WRITE_COUNT * SMALL_WRITE_SIZE)

    def _hold_idle_lock(self, recorder: Recorder) -> None:
        """Locks the current file of `_write_locked_file` until that begins another."""
        def hold_lock() -> None:
            with close_afterwards(open_for_reading(path)) as descriptor:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                deadline = time.monotonic() + MAX_LOCK_SECONDS
                while self._locked_file_id.value == file_id and time.monotonic() < deadline:
                    time.sleep(POLL_SECONDS)

        if (file_id := self._locked_file_id.value) == 0:
            time.sleep(POLL_SECONDS)
            return
        path = format_path("locked", file_id)
        recorder.run_operation("idle_lock", path, hold_lock)


def read_bystander_files(recorder: Recorder) -> None:
    """The working directory must be the campaign's root."""
    for name in os.listdir(BYSTANDER_DIRECTORY):
        path = f"{BYSTANDER_DIRECTORY}/{name}"
        recorder.run_operation("bystander_read", path, lambda: measure_file(path))


def has_crashed_during(write: Operation, faults: list[Fault]) -> bool:
    """The mount can survive a crash, and its writable descriptors then fail with EIO."""
    crashes = (injectors.kill_nodes, injectors.erase_disk, injectors.roll_back_disk,
               injectors.crash_repeatedly, injectors.reimage_nodes)
    kinds = {kind for kind, (inject, _) in injectors.FAULT_KINDS.items() if inject in crashes}
    start = write.arguments.get("writable_since", write.start)
    return any(fault.kind in kinds and write.node in fault.nodes
               and start <= fault.end and fault.start <= write.end for fault in faults)


def check_bystanders(operations: list[Operation], faults: list[Fault]) -> Iterator[Violation]:
    """Only the exit of its node may fail an `unlocked_write`. Otherwise its file is complete."""
    reads = {item.path: item for item in operations if item.name == "bystander_read"}
    for write in operations:
        if write.name != "unlocked_write" or write.error in DISCONNECTION_ERRORS:
            continue
        if write.error == "EIO" and has_crashed_during(write, faults):
            continue
        size = write.arguments["size"]
        if write.error is not None:
            yield Violation("bystander", f"a process without a lock got {write.error}", [write])
        elif write.path not in reads:
            yield Violation("bystander", "the file does not exist", [write])
        elif reads[write.path].result != [size, size, 0]:
            yield Violation("bystander", f"expected {size} correct bytes",
                            [write, reads[write.path]])
