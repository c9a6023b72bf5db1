"""What render-farm programs do to a shared file system, on separate mounts and without faults."""

import contextlib
import errno
import os
import sqlite3
import stat
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import pytest

from posix_support import (MIB, NOBODY, get_errno, requires_root, run_command, run_in_parallel,
                           select_size)
from remote_interpreter import RemoteInterpreter


def test_01_simultaneous_truncating_writers_leave_same_contents_everywhere(directories):
    for round_index in range(20):
        def write_frame(directory, byte):
            with open(directory / "frame", "wb", buffering=0) as file:
                for _ in range(1 + round_index):
                    file.write(byte * 100_003)

        run_in_parallel(write_frame, directories[:2], [b"a", b"b"])
        [contents] = {(directory / "frame").read_bytes() for directory in directories}
        assert len(contents) == (1 + round_index) * 100_003
        assert set(contents) <= set(b"ab\0")


@pytest.mark.parametrize("existing_file_count", [0, 100])
def test_04_import_finds_module_that_peer_has_just_written(directories, existing_file_count):
    writer, importer, _ = directories
    for index in range(1 + existing_file_count):
        (writer / str(index)).touch()
    with RemoteInterpreter(importer / "0") as python:
        python.evaluate_expression("sys.path.insert(0, os.path.dirname(path))")
        for index in range(30):
            assert python.evaluate_expression(
                f"__import__('importlib.util').util.find_spec('tool{index}')") == "None"
            (writer / f"tool{index}.py").write_text(f"VALUE = {index}")
            assert python.evaluate_expression(f"__import__('tool{index}').VALUE") == str(index)


def test_06_sqlite_commits_from_two_nodes(directories):
    commit_count = 500
    with contextlib.closing(sqlite3.connect(directories[2] / "jobs.db")) as database:
        database.execute("create table frames (node, frame)")

    def insert_rows(node):
        with contextlib.closing(sqlite3.connect(directories[node] / "jobs.db", 300)) as database:
            for frame in range(commit_count):
                with database:
                    database.execute("insert into frames values (?, ?)", (node, frame))

    run_in_parallel(insert_rows, [0, 1])
    with contextlib.closing(sqlite3.connect(directories[2] / "jobs.db")) as database:
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert sorted(database.execute("select * from frames")) == [
            (node, frame) for node in (0, 1) for frame in range(commit_count)]


def test_07_open_after_append_reads_to_new_end(directories):
    writer, reader, _ = (directory / "log" for directory in directories)
    expected = b""
    for size in (1, 4095, 1, 5000, 70_000, 2 * MIB, 3) * 3:
        data = os.urandom(size)
        with writer.open("ab") as file:
            file.write(data)
        expected += data
        assert reader.read_bytes() == expected


def test_08_open_after_delete_and_recreate_reads_new_file(directories):
    writer, reader, _ = (directory / "scene" for directory in directories)
    for index in range(100):
        writer.unlink(missing_ok=True)
        writer.write_text(f"{index:04}")
        time.sleep(0.03 if index % 10 == 0 else 0)  # Old enough for the kernel to cache the name.
        assert {reader.read_text() for _ in range(6)} == {f"{index:04}"}


def test_09_open_after_create_succeeds_despite_cached_miss(directories):
    writer, reader, _ = directories
    for index in range(50):
        time.sleep(0.03 if index % 5 == 0 else 0)
        assert not any((reader / str(index)).exists() for _ in range(6))
        (writer / str(index)).write_text("frame")
        assert (reader / str(index)).read_text() == "frame"


def test_11_appends_are_neither_lost_nor_repeated(directories):
    def append_line(index):
        run_command("sh", "-c", f'echo {index} >> "$0"', directories[index % 2] / "log")

    for index in range(100):
        append_line(index)
    run_in_parallel(append_line, range(100, 150))
    lines = list(map(int, (directories[2] / "log").read_text().split()))
    assert lines[:100] + sorted(lines[100:]) == list(range(150))


@pytest.mark.parametrize("uses_rename", [False, True])
def test_12_alternating_overwrites_never_fail(directories, uses_rename):
    for index in range(1000):
        directory = directories[index % 2]
        (directory / ("temporary" if uses_rename else "frame")).write_text(str(index))
        if uses_rename:
            (directory / "temporary").rename(directory / "frame")
    assert [(directory / "frame").read_text() for directory in directories] == ["999"] * 3


def recreate_files(directory, names):
    """Returns the duration in seconds."""
    start = time.monotonic()
    for name in names:
        (directory / name).unlink()
        (directory / name).touch()
    return time.monotonic() - start


def test_16_listing_and_recreating_make_progress_together(directories):
    writer, reader, _ = directories
    names = [f"frame{index}" for index in range(select_size(1000, 10_000))]
    for name in names:
        (writer / name).touch()

    def list_names():
        start = time.monotonic()
        listing = os.listdir(reader)
        seconds = time.monotonic() - start
        assert len(listing) == len(set(listing)) and set(listing) <= set(names)
        return seconds

    recreate_seconds, list_seconds = recreate_files(writer, names), list_names()
    # A thread would wait for the interpreter lock after each system call.
    with ProcessPoolExecutor(1) as executor:
        recreation = executor.submit(recreate_files, writer, names)
        list_durations = [list_names()]
        while not recreation.done():
            list_durations.append(list_names())
    print(f"recreate: {recreate_seconds:.2f} s alone, {recreation.result():.2f} s together; list: "
          f"{list_seconds:.3f} s alone, {sum(list_durations) / len(list_durations):.3f} s together")
    assert sorted(os.listdir(reader)) == sorted(names)


def test_17_deleting_during_readdir_empties_directory(directories):
    for index in range(3000):
        (directories[0] / f"frame.{index:04}.exr").touch()
    with os.scandir(directories[1]) as entries:
        for index, entry in enumerate(entries):
            (directories[1 + index % 2] / entry.name).unlink()
    assert os.listdir(directories[0]) == []


def test_20_crossed_directory_renames_make_no_loop(directories):
    first, second, observer = directories
    for index in range(50):
        for name in ("p", "q"):
            (first / f"{index}/{name}/a/b").mkdir(parents=True)
            (first / f"{index}/{name}/a/b/{name}.exr").touch()
        barrier = threading.Barrier(2)

        def move_tree(root, source, target):
            barrier.wait()
            return get_errno(os.rename, root / source, root / target / "a/b" / source)

        results = run_in_parallel(move_tree, [first / str(index), second / str(index)], "pq", "qp")
        assert sorted(results) in ([0, errno.ENOENT], [0, errno.EINVAL])
        found_names = sorted(path.name for path in (observer / str(index)).rglob("*.exr"))
        assert found_names == ["p.exr", "q.exr"]


def test_22_open_file_survives_unlink_and_replacement(directories):
    contents = os.urandom(3 * MIB)
    with contextlib.ExitStack() as stack:
        files = []
        for name in "abc":
            (directories[0] / name).write_bytes(contents)
            files.append(stack.enter_context(open(directories[1] / name, "rb")))
        (directories[0] / "a").unlink()
        (directories[1] / "b").unlink()
        (directories[2] / "new").touch()
        (directories[2] / "new").rename(directories[2] / "c")
        time.sleep(select_size(5, 60))  # A file that is not open is freed after 2 s.
        for file in files:
            assert os.fstat(file.fileno()).st_nlink == 0
            assert file.read() == contents


def test_24_explicit_mtime_survives_close(directories):
    expected_time = 1_000_000_000_123_456_789
    sizes = [0, 100, 100_000, 5 * MIB]
    for size in sizes:
        with open(directories[0] / str(size), "wb", buffering=0) as file:
            file.write(bytes(size))
            os.utime(file.fileno(), ns=(expected_time, expected_time))
    for delay in (0, select_size(2, 60)):
        time.sleep(delay)
        assert {(directory / str(size)).stat().st_mtime_ns
                for directory in directories for size in sizes} == {expected_time}


@requires_root
def test_27_set_group_id_directory_of_secondary_group(directories):
    secondary_group = 4242
    os.chown(directories[0], NOBODY, NOBODY)
    subprocess.run(["sh", "-ec", f'mkdir "$0"; chgrp {secondary_group} "$0"; chmod g+s "$0"; '
                    'touch "$1/frame"; mkdir "$1/shot"', directories[0] / "show",
                    directories[1] / "show"],
                   user=NOBODY, group=NOBODY, extra_groups=[secondary_group], check=True)
    statuses = [(directories[2] / "show" / name).stat() for name in (".", "frame", "shot")]
    assert [(status.st_gid, bool(status.st_mode & stat.S_ISGID)) for status in statuses] == [
        (secondary_group, True), (secondary_group, False), (secondary_group, True)]
