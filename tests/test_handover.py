"""`wutong node restart` keeps the mount, with its open files, mappings and locks."""

import contextlib
import errno
import fcntl
import functools
import json
import mmap
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import local_cluster
from local_cluster import (LAST_RELEASE, NEXT_RELEASE, WUTONG, is_waiting_for_reply, run_wutong,
                           wait_until)
from posix_support import (call_libc, get_errno, requires_release, requires_root, run_command,
                           run_in_processes)
from remote_interpreter import RemoteInterpreter

LOCK = "fcntl.flock(file, fcntl.LOCK_EX)"
WORKLOADS = Path(__file__).with_name("restart_workloads.py")


def list_interrupted_paths(mount):
    failures = json.loads(run_wutong("interrupted", mount, "--json").stdout)
    return {file["path"] for failure in failures for file in failure["files"]}


def test_open_files_continue(cluster):
    peer, _, mount = cluster.mounts
    (peer / "shot").mkdir()
    for name in ("texture", "replaced", "changed", "mapped", *map(str, range(3000, 3300))):
        (peer / "shot" / name).write_bytes(name.encode())
    with contextlib.ExitStack() as stack:
        def open_file(name, mode):
            return stack.enter_context(open(mount / "shot" / name, mode, buffering=0))

        readers = {name: open_file(name, "rb") for name in ("texture", "replaced", "changed")}
        changed_mapping = mmap.mmap(readers["changed"].fileno(), 0, access=mmap.ACCESS_READ)
        assert changed_mapping[:] == b"changed"
        log, unlinked = open_file("log", "ab"), open_file("unlinked", "w+b")
        mapping = stack.enter_context(mmap.mmap(open_file("mapped", "r+b").fileno(), 0))
        directory = os.open(mount / "shot", os.O_PATH)
        os.unlink("unlinked", dir_fd=directory)
        (peer / "shot/replaced").unlink()
        expected_names = sorted(os.listdir(mount / "shot"))
        listing = stack.enter_context(os.scandir(mount / "shot"))
        names = [next(listing).name]
        identity = cluster.get_pid(2), mount.stat().st_dev

        for index, program in enumerate((NEXT_RELEASE, WUTONG)):
            log.write(b"line\n")
            unlinked.write(b"data")
            mapping[index] = ord("X")
            cluster.restart_node(2, program)
            assert (peer / "shot/mapped").read_bytes()[index] == ord("X")

        assert (cluster.get_pid(2), mount.stat().st_dev) == identity
        (peer / "shot/changed").write_bytes(b"by peer")
        assert {name: file.read() for name, file in readers.items()} == {
            "texture": b"texture", "replaced": b"replaced", "changed": b"by peer"}
        assert changed_mapping[:] == b"by peer"
        assert os.pread(unlinked.fileno(), 100, 0) == b"datadata"
        assert os.stat("texture", dir_fd=directory).st_size == len("texture")
        assert sorted(names + [entry.name for entry in listing]) == expected_names
        log.write(b"end\n")
        mapping[2] = ord("X")
        mapping.flush()
        changed_mapping.close()
        os.close(directory)
    assert (peer / "shot/log").read_bytes() == b"line\nline\nend\n"
    assert (peer / "shot/mapped").read_bytes() == b"XXXped"
    wait_until(lambda: not list_interrupted_paths(peer))
    cluster.check_file_system()


def test_locks_and_their_waiters_continue(cluster):
    paths = [mount / "lock" for mount in cluster.mounts]
    paths[2].touch()
    with (RemoteInterpreter(paths[2]) as holder, RemoteInterpreter(paths[2]) as local_waiter,
          RemoteInterpreter(paths[2]) as signalled_waiter,
          RemoteInterpreter(paths[0]) as peer_waiter):
        assert holder.evaluate_expression(LOCK) == "None"
        assert holder.evaluate_expression("fcntl.lockf(file, fcntl.LOCK_EX, 1, 5)") == "None"
        waiters = [local_waiter, peer_waiter]
        for waiter in (*waiters, signalled_waiter):
            waiter.send_expression(f"{LOCK} or (file.read(), fcntl.flock(file, fcntl.LOCK_UN))[0]")
            wait_until(lambda: is_waiting_for_reply(waiter.process.pid))
        cluster.restart_node(2)

        signalled_waiter.process.send_signal(signal.SIGUSR1)
        assert signalled_waiter.read_result() == "EINTR"
        with open(paths[1], "r+b") as file:
            assert get_errno(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 5) == errno.EAGAIN
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 6)
        assert holder.evaluate_expression("file.write(b'guarded')") == "7"
        assert holder.evaluate_expression("fcntl.flock(file, fcntl.LOCK_UN)") == "None"
        assert [waiter.read_result() for waiter in waiters] == ["b'guarded'"] * 2


def test_close_during_restart_releases_lock(cluster):
    """The successor receives the deferred closes before it has joined the cluster."""
    is_finished = threading.Event()

    def repeat_locks(name, lock_file):
        # The close of a read-only descriptor needs no cluster.
        mode = "rb" if lock_file is fcntl.flock else "rb+"
        while not is_finished.is_set():
            with open(cluster.mounts[2] / name, mode) as file:
                lock_file(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                time.sleep(0.002)

    lock_functions = {f"{function.__name__}{index}": function
                      for function in (fcntl.flock, fcntl.lockf) for index in range(4)}
    for name in lock_functions:
        (cluster.mounts[2] / name).touch()
    restart = f"os.system('{WUTONG} local restart {cluster.directory} 2')"
    # A child of this process would inherit the descriptors, and so prolong their flocks.
    with RemoteInterpreter("/dev/null") as shell, ThreadPoolExecutor(len(lock_functions)) as pool:
        loops = [pool.submit(repeat_locks, *item) for item in lock_functions.items()]
        try:
            for _ in range(3):
                shell.send_expression(restart)
                assert shell.read_result(timeout=180) == "0"
        finally:
            is_finished.set()
    for loop in loops:
        loop.result()
    for name, lock_file in lock_functions.items():
        with open(cluster.mounts[0] / name, "rb+") as file:
            lock_file(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_and_program_that_are_closed_during_restart_are_free_on_peer(cluster):
    """The drain defers a RELEASE, so only the next process knows that its handle is closed."""
    def check_lock(local_path, peer_path):
        for path, flags in ((local_path, 0), (peer_path, fcntl.LOCK_NB)):
            with open(path, "rb") as file:
                fcntl.flock(file, fcntl.LOCK_EX | flags)

    def check_program(local_path, peer_path):
        for writer_path, runner_path in ((local_path, peer_path), (peer_path, local_path)):
            open(writer_path, "ab").close()
            subprocess.run([runner_path], check=True)

    def repeat_check(check, name):
        while not is_finished.is_set():
            check(cluster.mounts[2] / name, cluster.mounts[0] / name)

    def restart_repeatedly():
        try:
            for _ in range(4):
                cluster.restart_node(2)
                cluster.wait_for_health()
        finally:
            is_finished.set()

    is_finished, functions = multiprocessing.Event(), [restart_repeatedly]
    for index, check in enumerate([check_lock, check_program] * 4):
        shutil.copy("/bin/true", cluster.mounts[0] / str(index))
        functions.append(functools.partial(repeat_check, check, str(index)))
    assert set(run_in_processes(functions)) == {0}


def test_lost_lock_stays_lost_and_crash_ends_kept_lock(create_cluster):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})  # No delay ends the mount.
    mount = cluster.mounts[2]
    for name in ("lost", "kept"):
        (mount / name).touch()
    with RemoteInterpreter(mount / "lost") as former, RemoteInterpreter(mount / "kept") as holder:
        assert former.evaluate_expression(LOCK) == "None"
        with cluster.keep_nodes_paused(2):
            cluster.wait_for_node_state(2, "down")
        cluster.wait_for_recovery()
        assert holder.evaluate_expression(LOCK) == "None"
        cluster.restart_node(2)
        make_directory = f"os.mkdir('{mount}/new') or os.rmdir('{mount}/new')"
        assert former.evaluate_expression("file.write(b'late')") == "EIO"
        assert former.evaluate_expression(make_directory) == "EIO"
        assert holder.evaluate_expression(make_directory) == "None"

        cluster.kill_nodes(2)
        assert holder.evaluate_expression("file.write(b'late')") in ("ENOTCONN", "ECONNABORTED")
        cluster.start_node(2)
        assert holder.evaluate_expression(make_directory) == "EIO"


def test_working_directory_follows_move_by_peer(cluster):
    peer, _, mount = cluster.mounts
    (peer / "old/shot").mkdir(parents=True)
    (peer / "new").mkdir()
    with RemoteInterpreter("/dev/null") as shell:
        assert shell.evaluate_expression(f"os.chdir('{mount}/old/shot')") == "None"
        cluster.restart_node(2)
        (peer / "old/shot").rename(peer / "new/shot")
        wait_until(lambda: shell.evaluate_expression("os.getcwd()") == f"'{mount}/new/shot'", 10)


def test_syncfs_waits_for_stores_after_restart(cluster):
    path = cluster.mounts[2] / "image"
    path.write_bytes(b"old")
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    cluster.restart_node(2)
    mapping[:] = b"new"
    call_libc("syncfs", descriptor)
    cluster.kill_nodes(2)
    mapping.close()
    get_errno(os.close, descriptor)
    assert (cluster.mounts[0] / "image").read_bytes() == b"new"
    assert "writes are synchronous" not in cluster.read_log(2)


def test_restart_replaces_dead_mount(cluster):
    run_wutong("umount", cluster.mounts[2])
    cluster.restart_node(2)
    (cluster.mounts[2] / "frame").touch()
    assert os.listdir(cluster.mounts[0]) == ["frame"]


@requires_root
def test_bind_mounts_and_nested_mounts_continue(cluster, tmp_path):
    mount = cluster.mounts[2]
    (mount / "scratch").mkdir()
    run_command("mount", "-t", "tmpfs", "none", mount / "scratch")
    (mount / "scratch/local").touch()
    run_command("mount", "--bind", mount, tmp_path)
    try:
        cluster.restart_node(2)
        (tmp_path / "frame").write_text("frame")
        assert os.listdir(mount / "scratch") == ["local"]
    finally:
        run_command("umount", tmp_path, mount / "scratch")
    assert (cluster.mounts[0] / "frame").read_text() == "frame"


def test_node_runs_program_of_command_and_leaves_no_process_behind(cluster, local_directory):
    process = Path(f"/proc/{cluster.get_pid(2)}")
    children = process / "task" / process.name / "children"
    child_count = len(children.read_text().split())
    program = shutil.copy(WUTONG, local_directory)
    run_command(program, "node", "restart", "--config", cluster.get_config_path(2))
    assert os.readlink(process / "exe") == str(program)
    wait_until(lambda: len(children.read_text().split()) == child_count)
    cluster.stop_node(2)
    assert get_errno(os.listdir, cluster.mounts[2]) == errno.ENOTCONN


@pytest.mark.parametrize("setting, cause", [("allows_other_users = false", "needs a stop"),
                                            ("unknown_setting = 1", "unknown_setting")])
def test_node_keeps_running_if_its_next_program_cannot_take_over(cluster, setting, cause):
    config_path = cluster.get_config_path(2)
    config = config_path.read_text()
    with open(cluster.mounts[2] / "frame", "wb", buffering=0) as file:
        config_path.write_text(f"{setting}\n{config}")
        request = json.dumps({"command": "restart", "program": str(WUTONG),
                              "config": str(config_path)})
        response = cluster.send_admin_request(2, request.encode())
        config_path.write_text(config)
        assert cause in response["error"]
        file.write(b"frame")
    assert (cluster.mounts[0] / "frame").read_bytes() == b"frame"


@pytest.mark.skipif(os.environ.get("WUTONG_FULL_SIZE") != "1", reason="waits for every timeout")
def test_stalled_call_refuses_restart_and_completes_later(cluster):
    path = cluster.mounts[2] / "lock"
    path.touch()
    with RemoteInterpreter(path) as holder, RemoteInterpreter(path) as waiter:
        assert holder.evaluate_expression("file.write(b'data')") == "4"
        with cluster.keep_nodes_paused(0, 1):
            waiter.send_expression(f"os.mkdir('{path}.directory')")
            result = run_wutong("local", "restart", cluster.directory, 2, check=False)
        assert "has not restarted: a call of thread" in result.stderr
        assert waiter.read_result() == "None"
        assert holder.evaluate_expression("file.close()") == "None"
    assert (cluster.mounts[0] / "lock").read_bytes() == b"data"


@pytest.mark.parametrize("old_program, new_program", [
    pytest.param(LAST_RELEASE, WUTONG, id="from_last_release",
                 marks=requires_release(LAST_RELEASE)),
    pytest.param(WUTONG, NEXT_RELEASE, id="to_next_release")])
def test_workloads_see_no_error_while_every_node_is_upgraded(create_cluster, monkeypatch,
                                                             old_program, new_program):
    monkeypatch.setattr(local_cluster, "WUTONG", old_program)
    cluster = create_cluster()
    initial_level = cluster.get_status()["feature_level"]
    # The second step is a rollback.
    steps = [(2, new_program), (2, old_program), (2, new_program), (1, new_program),
             (0, new_program)]
    workloads = [subprocess.Popen([sys.executable, WORKLOADS, mount, str(index)],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                 for index, mount in enumerate(cluster.mounts)]
    try:
        assert [workload.stdout.readline() for workload in workloads] == ["started\n"] * 3
        for index, program in steps:
            cluster.restart_node(index, program)
            cluster.wait_for_health()
        wait_until(lambda: cluster.get_status()["feature_level"] > initial_level)
        for workload in workloads:
            workload.stdin.close()
        reports = [json.loads(workload.stdout.readline()) for workload in workloads]
    finally:
        for workload in workloads:
            workload.kill()
            workload.wait(60)
    print(reports)
    assert [report["errors"] for report in reports] == [[]] * 3
    run_command(sys.executable, WORKLOADS, "--verify", cluster.mounts[0], json.dumps(reports))
    cluster.check_file_system()
