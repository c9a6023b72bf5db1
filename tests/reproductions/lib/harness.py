"""Runs one case on a new cluster, in a child process with a timeout, and removes the cluster."""

import contextlib
import os
import pickle
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from local_cluster import LocalCluster, list_descendants, poll_until, read_mount_table

IS_CONTROL = "--control" in sys.argv[1:]
KIB, MIB = 1 << 10, 1 << 20
DISKLESS_CONTROLLERS = {f"{index}:has_disk": False for index in range(3)}


class SetupError(Exception):
    """The case could not be set up. The script exits with 2."""


class ChildTimeoutError(TimeoutError):
    """The function of `run_in_child` has not returned."""


def run_command(*arguments, check=True, timeout=60, uid=None, **options):
    if uid is not None:
        options |= {"user": uid, "group": uid, "extra_groups": []}
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, errors="replace", timeout=timeout, **options)
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr[-300:]}")
    return result


def set_user(uid, gids=()):
    os.setgroups(list(gids))
    os.setresgid(uid, uid, uid)
    os.setresuid(uid, uid, uid)


def run_in_child(function, timeout, uid=None, starts_group=False):
    """Returns the value of `function`, or raises its exception or ChildTimeoutError."""
    read_descriptor, write_descriptor = os.pipe()
    sys.stdout.flush()
    if (pid := os.fork()) == 0:
        try:
            if starts_group:
                os.setpgrp()
            if uid is not None:
                set_user(uid)
            outcome = (function(), None)
        except BaseException as error:
            error.add_note(traceback.format_exc())
            outcome = (None, error)
        try:
            sys.stdout.flush()
            with open(write_descriptor, "wb") as pipe:
                pickle.dump(outcome, pipe)
        finally:
            os._exit(0)
    os.close(write_descriptor)
    try:
        with open(read_descriptor, "rb") as pipe:
            if not select.select([pipe], [], [], timeout)[0]:
                raise ChildTimeoutError(f"no result within {timeout} s")
            value, error = pickle.load(pipe)
    finally:
        with contextlib.suppress(ProcessLookupError):
            (os.killpg if starts_group else os.kill)(pid, signal.SIGKILL)
        poll_until(lambda: os.waitpid(pid, os.WNOHANG)[0] != 0, 2, interval=0.02)
    if error is not None:
        raise error
    return value


def list_mount_points(directory):
    paths = [line.split()[4] for line in read_mount_table("mountinfo").splitlines()]
    return [path.encode().decode("unicode_escape") for path in paths
            if path.startswith(f"{directory}/")]


def remove_cluster(cluster):
    for index in filter(cluster.is_node_running, range(cluster.node_count)):
        node_pid = cluster.get_pid(index)
        for pid in [node_pid, *list_descendants(node_pid)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    for _ in range(5):
        for path in reversed(list_mount_points(cluster.directory.parent)):
            run_command("umount", "--force", "--lazy", "--no-canonicalize", path, check=False,
                        timeout=10)
    with contextlib.suppress(AssertionError):
        cluster.stop()
    if not list_mount_points(cluster.directory.parent):
        shutil.rmtree(cluster.directory.parent, ignore_errors=True)


@contextlib.contextmanager
def use_cluster(node_count=3, disk_size="2G", settings=None, cluster_class=LocalCluster,
                starts_cluster=True, checks_stop=True):
    """With `checks_stop`, the nodes must stop in order afterwards. Otherwise they are killed."""
    directory = Path(tempfile.mkdtemp(prefix="reproduction-", dir="/var/tmp"))
    directory.chmod(0o755)
    cluster = cluster_class(directory / "cluster", node_count, disk_size, settings)
    try:
        if starts_cluster:
            cluster.start()
        yield cluster
        if checks_stop:
            for index in filter(cluster.is_node_running, range(node_count)):
                cluster.resume_node(index)
            cluster.stop()
    finally:
        if "--logs" in sys.argv[1:]:
            cluster.print_logs(60)
        remove_cluster(cluster)


def run_case(case, node_count=3, timeout=150, is_timeout_a_bug=False, **cluster_options):
    """`case(cluster)` returns whether the promise was violated, and the last line to print.

    Exits with 1 or 0 accordingly, and with 2 if `case` has no result.
    """
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with use_cluster(node_count, **cluster_options) as cluster:
            is_violated, message = run_in_child(lambda: case(cluster), timeout, starts_group=True)
        exit_code = int(bool(is_violated))
    except ChildTimeoutError as error:
        exit_code, message = 1 if is_timeout_a_bug else 2, f"expected a result, got {error}"
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        exit_code, message = 2, f"expected the setup to succeed, got {error!r}"
    print(message)
    sys.exit(exit_code)
