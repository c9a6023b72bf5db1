"""Runs one case on a new cluster. The working directory is the project checkout."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path


from local_cluster import LocalCluster, wait_until
from namespace_cluster import NamespaceCluster


def get_status(cluster, index):
    """Starts no process: its exec would close inherited descriptors, and wait for a paused
    mount."""
    return cluster.send_admin_request(index, b'{"command": "status"}').get("result") or {}


def wait_until_fenced(cluster, index, observer_index):
    wait_until(
        lambda: any(
            node["name"] == f"node{index}" and not node["incarnation"]
            for node in get_status(cluster, observer_index).get("nodes", [])
        ),
        timeout=30,
    )


def wait_until_healthy(cluster, observer_index=0):
    wait_until(lambda: get_status(cluster, observer_index).get("health") == "ok", timeout=60)


def get_incarnations(cluster, observer_index=0):
    return {
        int(node["name"].removeprefix("node")): node["incarnation"]
        for node in get_status(cluster, observer_index)["nodes"]
    }


def block_ports(cluster, indexes, seconds):
    """Makes the switch drop all frames of the nodes. Returns an upper bound on the duration."""

    def make_commands(state):
        return "; ".join(
            f"bridge link set dev port{cluster._namespaces[index].pid} state {state}"
            for index in indexes
        )

    start = time.monotonic()
    cluster._switch.run_command(
        "sh", "-ec", f"{make_commands('disabled')}; sleep {seconds}; {make_commands('forwarding')}"
    )
    return time.monotonic() - start


def start_call(function, *arguments):
    """Runs `function` in a new process. Returns a function that waits for its result."""
    receiver, sender = multiprocessing.Pipe(duplex=False)
    multiprocessing.Process(target=lambda: sender.send(function(*arguments))).start()
    sender.close()
    return receiver.recv


def run_in_child(function, timeout):
    """Returns the exit code and message of `function`, which runs in its own process group."""
    receiver, sender = multiprocessing.Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            os.setpgrp()
            is_violated, message = function()
            sender.send((int(bool(is_violated)), message))
        except BaseException as error:
            traceback.print_exc()
            sender.send((2, f"expected the case to run, got {error!r}"))
        finally:
            sys.stdout.flush()
            os._exit(0)
    try:
        if not receiver.poll(timeout):
            return 2, f"expected a result within {timeout} s, got none"
        return receiver.recv()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)


def run_case(case, node_count=3, uses_namespaces=False, settings=None, timeout=150):
    """Exits with 1 if `case(cluster, is_control)` returns (True, message); with 2 on an error."""
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="repro-history-", dir="/var/tmp"))
    directory.chmod(0o755)
    cluster = None
    try:
        cluster_class = NamespaceCluster if uses_namespaces else LocalCluster
        cluster = cluster_class(
            directory / "cluster",
            node_count,
            "1G",
            {"uses_busy_polling": False, **(settings or {})},
        )

        def start_and_run():
            cluster.start()
            return case(cluster, "--control" in sys.argv[1:])

        exit_code, message = run_in_child(start_and_run, timeout)
    except Exception as error:
        exit_code, message = 2, f"expected a cluster, got {error!r}"
    finally:
        if cluster:
            for index in filter(cluster.is_node_running, range(node_count)):
                cluster.resume_node(index)
            with contextlib.suppress(AssertionError):
                cluster.stop()
        if f"{directory}/" not in Path("/proc/self/mounts").read_text():
            shutil.rmtree(directory, ignore_errors=True)
    print(message)
    sys.exit(exit_code)
