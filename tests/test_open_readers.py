"""Once a peer's close, fsync or truncate has returned, the calls that the kernel answers without a
request see its change."""

import contextlib
import functools
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from posix_support import run_in_processes

OLD_CONTENTS = b"a" * 100_000
NEW_BYTES = b"b" * 200_000


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def copy_contents(source, target_path, copy_bytes):
    os.lseek(source, 0, os.SEEK_SET)
    with target_path.open("wb") as target:
        while copy_bytes(source, target.fileno()):
            pass
    return target_path.read_bytes()


def append_bytes(descriptor):
    os.pwrite(descriptor, NEW_BYTES, len(OLD_CONTENTS))


def extend_file(descriptor):
    os.ftruncate(descriptor, len(OLD_CONTENTS + NEW_BYTES))


def allocate_and_write(descriptor):
    os.posix_fallocate(descriptor, len(OLD_CONTENTS), len(NEW_BYTES))
    append_bytes(descriptor)


def extend_and_store(descriptor):
    extend_file(descriptor)
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[len(OLD_CONTENTS):] = NEW_BYTES


COPIES = {
    "sendfile": lambda source, target: os.sendfile(target, source, None, 1 << 20),
    "copy_file_range": lambda source, target: os.copy_file_range(source, target, 1 << 20),
}


@pytest.mark.parametrize("copy_name", COPIES)
@pytest.mark.parametrize("access", ["O_RDONLY", "O_RDWR"])
@pytest.mark.parametrize("calls_fsync", [False, True])
@pytest.mark.parametrize("change",
                         [append_bytes, extend_file, allocate_and_write, extend_and_store])
def test_copy_reaches_new_end(directories, change, calls_fsync, access, copy_name):
    local, peer = (directory / "frame" for directory in directories[:2])
    peer.write_bytes(OLD_CONTENTS)
    with open_descriptor(local, getattr(os, access)) as source, peer.open("r+b") as writer:
        change(writer.fileno())
        os.fsync(writer) if calls_fsync else writer.close()
        contents = copy_contents(source, local.with_name("copy"), COPIES[copy_name])
        assert len(contents) == len(OLD_CONTENTS + NEW_BYTES)
        assert contents == peer.read_bytes()


def test_copy_follows_truncations_by_path(directories, tmp_path):
    local, peer = (directory / "frame" for directory in directories[:2])
    peer.write_bytes(OLD_CONTENTS)
    with open_descriptor(local, os.O_RDONLY) as source:
        for size in (300_000, 5, 70_000, 0):
            os.truncate(peer, size)
            contents = copy_contents(source, tmp_path / "copy", COPIES["sendfile"])
            assert len(contents) == size
            assert contents == peer.read_bytes()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the truncating node keeps the file's lock until a timeout of 1 s")
def test_extension_by_path_does_not_stall_beside_readers_and_another_change(directories):
    local, peer, third = (directory / "frame" for directory in directories)
    local.write_bytes(OLD_CONTENTS)
    stop_event = threading.Event()

    def repeat_call(path, function, *arguments):
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            while not stop_event.is_set():
                function(descriptor, *arguments)

    with ThreadPoolExecutor(3) as pool:
        calls = [pool.submit(repeat_call, path, os.pread, 100, 0) for path in (local, peer)]
        calls.append(pool.submit(repeat_call, third, os.fchmod, 0o644))
        try:
            for index in range(1, 200):  # Nearly every call stalls.
                time.sleep(0.02)
                start_time = time.monotonic()
                os.truncate(local, len(OLD_CONTENTS) + index * 5000)
                assert time.monotonic() - start_time < 1
        finally:
            stop_event.set()
    for call in calls:
        call.result()


def test_copy_reaches_closed_overwrite_of_unclosed_append(directories, tmp_path):
    local, appended, overwritten = (directory / "frame" for directory in directories)
    appended.write_bytes(b"first")
    with open_descriptor(local, os.O_RDONLY) as source, appended.open("ab", buffering=0) as log:
        log.write(b"later")
        with overwritten.open("r+b") as writer:
            os.pwrite(writer.fileno(), b"LATER", 5)
        assert copy_contents(source, tmp_path / "copy", COPIES["sendfile"]) == b"firstLATER"


@pytest.mark.parametrize("access", ["O_RDONLY", "O_RDWR"])
@pytest.mark.parametrize("calls_fsync", [False, True])
def test_mapping_has_overwritten_last_page(directories, calls_fsync, access):
    local, peer = (directory / "frame" for directory in directories[:2])
    size = 32 << 20
    peer.write_bytes(bytes(size))
    with (open_descriptor(local, getattr(os, access)) as descriptor,
          mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping):
        for value in range(1, 6):
            assert not any(mapping[::mmap.PAGESIZE])
            with peer.open("r+b") as writer:
                os.pwrite(writer.fileno(), bytes([value]), size - 1)
                os.fsync(writer) if calls_fsync else writer.close()
                assert mapping[-1] == value


ROUND_COUNT = 100


def append_and_follow(paths, calls_fsync):
    """Appends to `paths[0]`, and expects each line in a descriptor of `paths[1]`."""
    with (open_descriptor(paths[1], os.O_RDWR) as source,
          open_descriptor(os.devnull, os.O_WRONLY) as sink):
        for _ in range(ROUND_COUNT):
            with paths[0].open("ab", buffering=0) as log:
                log.write(b"line\n")
                min_size = os.fstat(log.fileno()).st_size
                os.fsync(log) if calls_fsync else log.close()
                assert os.sendfile(sink, source, 0, 1 << 20) >= min_size


@pytest.mark.parametrize("calls_fsync", [False, True])
@pytest.mark.parametrize("names", [("log", "log"), ("first", "second")], ids="-".join)
def test_two_nodes_wait_for_each_other(directories, names, calls_fsync):
    for name in names:
        (directories[0] / name).touch()
    assert run_in_processes([
        functools.partial(append_and_follow,
                          (directories[index] / name, directories[1 - index] / name), calls_fsync)
        for index, name in enumerate(names)]) == [0, 0]


def test_concurrent_truncations_of_open_file_return(directories):
    paths = [directory / "frame" for directory in directories[:2]]
    paths[0].touch()

    def extend_repeatedly(path, first_size):
        with open_descriptor(path, os.O_RDONLY):
            for size in range(first_size, first_size + 8, 2):
                os.truncate(path, size)

    assert run_in_processes([functools.partial(extend_repeatedly, path, first_size)
                             for first_size, path in enumerate(paths, 1)]) == [0, 0]
    assert paths[0].stat().st_size == paths[1].stat().st_size >= 7
