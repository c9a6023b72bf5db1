"""The processes that run the workload on a mount, and read its results back."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable
from pathlib import Path

from local_cluster import list_descendants

from .bystanders import BYSTANDER_DIRECTORY, read_bystander_files
from .file_calls import FileCalls
from .history import Recorder
from .slow_writers import SLOW_DIRECTORY, read_slow_files
from .tree_workload import TREES_DIRECTORY, TreeClient, read_trees
from .workload import UNRECORDED_DIRECTORY, Client


def enter_directory(root: Path) -> bool:
    """Returns whether the working directory is now `root`, on a mount whose node is running."""
    try:
        os.chdir(root)
        os.statvfs(".")
    except OSError:
        return False
    return True


def run_steps(root: Path, recorder: Recorder, run_step: Callable[[], None],
              is_finished: Callable[[], bool]) -> None:
    """Returns early if the node is not running, or when it has exited."""
    if not enter_directory(root):
        time.sleep(0.1)
        return
    recorder.is_disconnected = False
    while not recorder.is_disconnected and not is_finished():
        run_step()


def run_client(root: Path, record_directory: Path, index: int, node_count: int, client_count: int,
               is_finished: Callable[[], bool]) -> None:
    """Client `index` runs on node `index % node_count`."""
    recorder = Recorder(record_directory, index % node_count)
    client = Client(recorder, index, node_count, client_count)
    while not is_finished():
        run_steps(root, recorder, client.run_step, is_finished)
        client.close_lock_descriptors()


def run_tree_client(root: Path, record_directory: Path, node: int, expects_faults: bool,
                    is_finished: Callable[[], bool]) -> None:
    recorder = Recorder(record_directory, node)
    client = TreeClient(recorder, expects_faults)
    while not is_finished():
        run_steps(root, recorder, client.run_step, is_finished)


def run_bystander(root: Path, record_directory: Path, node: int,
                  run_step: Callable[[Recorder], None], is_finished: Callable[[], bool]) -> None:
    recorder = Recorder(record_directory, node)
    while not is_finished():
        run_steps(root, recorder, lambda: run_step(recorder), is_finished)


def verify_tree(root: Path, record_directory: Path, node: int, node_count: int) -> None:
    """Records a listing of every directory, and this node's share of the reads of every file."""
    calls = FileCalls(recorder := Recorder(record_directory, node))
    os.chdir(root)
    directories, file_count = ["."], 0
    for directory in directories:
        if directory == TREES_DIRECTORY:
            read_trees(recorder)
            continue
        if directory == SLOW_DIRECTORY:
            if node == 0:
                read_slow_files(recorder)
            continue
        if directory == UNRECORDED_DIRECTORY:
            if node == node_count - 1 and os.path.isdir(BYSTANDER_DIRECTORY):
                read_bystander_files(recorder)
            continue
        calls.list_directory(directory)
        for entry in sorted(os.scandir(directory), key=lambda entry: entry.name):
            path = os.path.normpath(entry.path)
            if entry.is_dir(follow_symlinks=False):
                directories.append(path)
                continue
            file_count += 1
            if directory == "modes":
                calls.get_xattr(path)
            if entry.is_symlink():
                calls.read_link(path)
            elif directory == "logs":
                calls.read_log(path)
            elif directory in ("sizes", "links"):
                calls.stat_path(path)
            elif directory == "truncated":
                calls.count_zeros(path)
            elif directory == "resized":
                calls.read_digest(path)
            elif directory != "exclusive" and (
                    file_count % node_count == node or not directory.startswith("frames")):
                calls.read_file(path)
                calls.stat_path(path)


def start_process(function: Callable[..., None], *arguments: object) -> multiprocessing.Process:
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def describe_blocked_calls(pid: int) -> str:
    """Returns the system call, descriptors and kernel stack of `pid` and of each descendant."""
    lines = []
    for member in (pid, *list_descendants(pid)):
        directory = Path(f"/proc/{member}")
        with contextlib.suppress(OSError):  # It has exited.
            lines.append(f"process {member}: system call {(directory / 'syscall').read_text()}")
            lines += [f"{link.name}: {link.readlink()}\n" for link in directory.glob("fd/*")
                      if link.readlink().is_absolute()]
            lines.append((directory / "stack").read_text())
    return "".join(lines)


def join_processes(processes: list[multiprocessing.Process], timeout: float) -> None:
    deadline = time.monotonic() + timeout
    for process in processes:
        process.join(max(0.0, deadline - time.monotonic()))
        assert process.exitcode is not None, (
            f"{process.name} is stalled after {timeout} s\n{describe_blocked_calls(process.pid)}")
        assert process.exitcode == 0, f"process {process.pid} has exit code {process.exitcode}"
