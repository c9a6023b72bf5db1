#!/usr/bin/python3
"""If a file's contents change after a peer has read them, its times are later than that read.

Trigger (one pause): node 0 is paused between a write and its close. Meanwhile node 1 reads the
old contents with make and `tar --listed-incremental`. Node 0 resumes, and the close succeeds,
but commits the times from before the pause. The next make and the next incremental archive skip
the file. With --control, node 0 is not paused.
"""

import os
import signal
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_command


def start_writer(path):
    """Returns the pid of a child that has written `path`, and a pipe whose end makes it
    close the file."""
    (ready_reader, ready_writer), (close_reader, close_writer) = os.pipe(), os.pipe()
    if (pid := os.fork()) == 0:
        exit_code = 1
        try:
            os.close(close_writer)
            descriptor = os.open(path, os.O_WRONLY)
            os.write(descriptor, b"new")
            os.write(ready_writer, b"1")
            os.read(close_reader, 1)
            os.close(descriptor)
            exit_code = 0
        finally:
            os._exit(exit_code)
    os.read(ready_reader, 1)
    return pid, close_writer


def check_times_after_pause(cluster):
    shot, local = cluster.mounts[1] / "shot", cluster.directory
    restored = local / "restored"

    def build_and_archive():
        run_command("make", "-C", shot)
        run_command(
            "tar", "-g", local / "snapshot", "-C", shot / "source", "-cf", local / "level.tar", "."
        )
        run_command("tar", "-g", "/dev/null", "-C", restored, "-xf", local / "level.tar")

    restored.mkdir()
    (shot / "source").mkdir(parents=True)
    (shot / "source/scene").write_text("old")
    (shot / "Makefile").write_text("frame: source/scene\n\tcat $< >$@\n")
    pid, close_writer = start_writer(cluster.mounts[0] / "shot/source/scene")
    if not IS_CONTROL:
        cluster.signal_node(0, signal.SIGSTOP)
    time.sleep(0.1)
    build_and_archive()
    cluster.signal_node(0, signal.SIGCONT)
    os.close(close_writer)
    print("exit status of the writer:", os.waitpid(pid, 0)[1])
    time.sleep(1)
    build_and_archive()
    expected = (shot / "source/scene").read_text()
    actual = [(shot / "frame").read_text(), (restored / "scene").read_text()]
    return actual != [
        expected
    ] * 2, f"expected {expected!r} in make's target and in the backup, got {actual}"


run_case(check_times_after_pause)
