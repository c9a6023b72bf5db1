"""Faults and status queries for the cases that have open files on a paused mount."""

import multiprocessing
import time

import harness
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


def run_case(case, node_count=3, uses_namespaces=False, settings=None, timeout=150):
    """Exits with 1 if `case(cluster, is_control)` returns (True, message); with 2 on an error."""
    harness.run_case(lambda cluster: case(cluster, harness.IS_CONTROL), node_count, timeout,
                     disk_size="1G", settings={"uses_busy_polling": False, **(settings or {})},
                     cluster_class=NamespaceCluster if uses_namespaces else LocalCluster,
                     checks_stop=False)
