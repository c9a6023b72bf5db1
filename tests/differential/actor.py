"""A process that makes the system calls of one participant of a scenario."""

import contextlib
import errno
import fcntl
import hashlib
import itertools
import multiprocessing
import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

from campaign.mappings import copy_memory, map_file

PAGE_SIZE = 4096
RECORD_SIZE = 100
FRAME_SIZE = 2 << 20
MAX_FILE_SIZE = 8 << 20
REPLY_TIMEOUT_SECONDS = 120
OPEN_FLAGS = {"read": os.O_RDONLY, "write": os.O_WRONLY, "update": os.O_RDWR,
              "append": os.O_WRONLY | os.O_APPEND, "truncate": os.O_WRONLY | os.O_TRUNC,
              "create": os.O_WRONLY | os.O_CREAT | os.O_EXCL}


def describe_contents(contents):
    """Returns each run of equal bytes, as in "a*4096 b*10"."""
    runs = ((chr(byte), len(list(run))) for byte, run in itertools.groupby(contents))
    return " ".join(f"{letter}*{size}" for letter, size in runs)


def generate_frame(directory):
    """The result differs for each execution, so that it can be found in a disk's image."""
    return hashlib.shake_128(directory.name.encode()).digest(FRAME_SIZE)


def set_lock(descriptor, kind, operation):
    """The kind "record" locks the first RECORD_SIZE bytes, and the others the whole file."""
    if kind == "record":
        fcntl.lockf(descriptor, operation, RECORD_SIZE)
        return
    if kind != "ofd":
        getattr(fcntl, kind)(descriptor, operation)
        return
    lock_type = {fcntl.LOCK_SH: fcntl.F_RDLCK, fcntl.LOCK_EX: fcntl.F_WRLCK,
                 fcntl.LOCK_UN: fcntl.F_UNLCK}[operation & ~fcntl.LOCK_NB]
    command = fcntl.F_OFD_SETLK if operation & fcntl.LOCK_NB else fcntl.F_OFD_SETLKW
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi", lock_type, 0, 0, 0, 0))


class SystemCalls:
    """Each public method is an operation of a step. `name` is a file of the scenario."""

    def __init__(self, directory):
        self._directory = directory
        self._descriptors, self._mappings, self._lock_kinds = {}, {}, {}  # By name.
        self._lock_wait = self._program = None

    # Operations on a descriptor that stays open between steps.

    def open_file(self, name, mode):
        self._descriptors[name] = os.open(self._directory / name, OPEN_FLAGS[mode], 0o644)

    def close_file(self, name):
        if name in self._mappings:
            self._mappings.pop(name).close()
        os.close(self._descriptors.pop(name))

    def write_page(self, name, index, letter):
        return os.pwrite(self._descriptors[name], letter.encode() * PAGE_SIZE, index * PAGE_SIZE)

    def append_record(self, name, letter, size=10):
        return os.write(self._descriptors[name], letter.encode() * size)

    def write_frame(self, name):
        return os.write(self._descriptors[name], generate_frame(self._directory))

    def sync_file(self, name):
        os.fsync(self._descriptors[name])

    def read_file(self, name):
        return describe_contents(os.pread(self._descriptors[name], MAX_FILE_SIZE, 0))

    def send_file(self, name):
        """Unlike `read`, `sendfile` sends no request at the size that the kernel has cached."""
        with open(os.memfd_create("copy"), "rb") as copy:
            os.sendfile(copy.fileno(), self._descriptors[name], 0, MAX_FILE_SIZE)
            return describe_contents(os.pread(copy.fileno(), MAX_FILE_SIZE, 0))

    def map_file(self, name):
        descriptor = self._descriptors[name]
        is_writable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR
        self._mappings[name] = map_file(descriptor, is_writable)

    def store_page(self, name, index, letter, size=PAGE_SIZE):
        with memoryview(self._mappings[name])[index * PAGE_SIZE:index * PAGE_SIZE + size] as page:
            copy_memory(letter.encode() * size, page)

    def load_pages(self, name):
        copy_memory(self._mappings[name], contents := bytearray(len(self._mappings[name])))
        return describe_contents(bytes(contents))

    def sync_mapping(self, name):
        self._mappings[name].flush()

    def lock_file(self, name, kind, is_exclusive=True):
        self._lock_kinds[name] = kind
        operation = fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH
        set_lock(self._descriptors[name], kind, operation | fcntl.LOCK_NB)

    def start_lock_wait(self, name, kind):
        self._lock_kinds[name] = kind
        self._lock_wait = ThreadPoolExecutor(1).submit(set_lock, self._descriptors[name], kind,
                                                       fcntl.LOCK_EX)

    def finish_lock_wait(self, name):
        self._lock_wait.result()

    def unlock_file(self, name):
        if name in self._lock_kinds:  # A variant omits a `lock_file` that has failed.
            set_lock(self._descriptors[name], self._lock_kinds[name], fcntl.LOCK_UN)

    # Operations on a path.

    def read_path(self, name):
        return describe_contents((self._directory / name).read_bytes())

    def verify_frame(self, name):
        return (self._directory / name).read_bytes() == generate_frame(self._directory)

    def overwrite_page(self, name, index, letter):
        with self._keep_open(name, "write"):
            self.write_page(name, index, letter)

    def append_to_path(self, name, letter):
        with self._keep_open(name, "append"):
            self.append_record(name, letter)

    def overwrite_under_lock(self, name, lock_name, kind, letter):
        """Writes page 0 of `name`, unless another process has a lock on `lock_name`."""
        with open(self._directory / lock_name, "r+b") as lock:
            set_lock(lock.fileno(), kind, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.overwrite_page(name, 0, letter)

    def overwrite_second_record(self, name, letter):
        with self._keep_open(name, "write"):
            fcntl.lockf(self._descriptors[name], fcntl.LOCK_EX, RECORD_SIZE, RECORD_SIZE)
            os.pwrite(self._descriptors[name], letter.encode() * RECORD_SIZE, RECORD_SIZE)

    def change_mode(self, name, mode):
        os.chmod(self._directory / name, mode)

    def probe_open(self, name, mode):
        with self._keep_open(name, mode):
            pass

    def rename_file(self, name, new_name):
        os.rename(self._directory / name, self._directory / new_name)

    def unlink_file(self, name):
        os.unlink(self._directory / name)

    def run_child(self, name):
        """The child closes its duplicate of each descriptor, which flushes `name`."""
        subprocess.run(["true"], check=True, pass_fds=[self._descriptors[name]])

    def start_program(self, name):
        """`name` must be a copy of cat(1)."""
        self._program = subprocess.Popen([self._directory / name], stdin=subprocess.PIPE,
                                         stdout=subprocess.PIPE)

    def finish_program(self, name):
        return self._program.communicate(b"frame")[0], self._program.returncode

    def run_program(self, name):
        self.start_program(name)
        return self.finish_program(name)

    @contextlib.contextmanager
    def _keep_open(self, name, mode):
        self.open_file(name, mode)
        try:
            yield
        finally:
            self.close_file(name)


def serve_steps(connection, directory):
    calls = SystemCalls(directory)
    while True:
        step = connection.recv()
        try:
            connection.send(getattr(calls, step.operation)(step.name, *step.arguments))
        except OSError as error:
            connection.send(errno.errorcode[error.errno])


class Actor:
    """It is forked, because a test starts hundreds. A result is a value or the name of an errno."""

    def __init__(self, directory):
        self._connection, child_connection = multiprocessing.Pipe()
        self._process = multiprocessing.Process(target=serve_steps,
                                                args=(child_connection, directory))
        self._process.start()
        child_connection.close()

    def send_step(self, step):
        self._connection.send(step)

    def receive_result(self):
        assert self._connection.poll(REPLY_TIMEOUT_SECONDS), (
            f"process {self._process.pid} has not replied in {REPLY_TIMEOUT_SECONDS} s")
        return self._connection.recv()

    def kill_process(self):
        self._process.kill()
        self._process.join(REPLY_TIMEOUT_SECONDS)
        self._process.close()
        self._connection.close()
