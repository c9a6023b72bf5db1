"""Runs the workload on every mount of a cluster on this machine."""

import contextlib
import multiprocessing
import time
from collections import Counter

from local_cluster import run_wutong

from .bystanders import BYSTANDER_DIRECTORY, Bystanders
from .checker import find_violations
from .client_processes import (join_processes, run_bystander, run_client, run_tree_client,
                               start_process, verify_tree)
from .history import Fault, load_operations, save_faults
from .job_pairs import JobPair
from .report import format_report
from .slow_writers import run_slow_writers
from .snapshot_checker import find_snapshot_violations
from .snapshot_client import SnapshotClient
from .workload import create_tree

CLIENT_EXIT_TIMEOUT = 120
VERIFICATION_TIMEOUT = 1200


class RecordedLoad:
    def __init__(self, cluster, clients_per_node=2, runs_all_workloads=False,
                 runs_bystanders=False, takes_snapshots=False):
        """`runs_all_workloads` adds those of tree_workload.py, slow_writers.py and job_pairs.py.
        `runs_bystanders` adds those of bystanders.py, and `takes_snapshots` snapshot_client.py."""
        self.faults = []
        self.failure_summary = ""  # Set by check_results.
        self.record_directory = cluster.directory / "record"
        self.record_directory.mkdir()
        self._cluster = cluster
        self._roots = [mount / "campaign" for mount in cluster.mounts]
        self._client_count = clients_per_node * cluster.node_count
        self._runs_all_workloads = runs_all_workloads
        self._runs_bystanders = runs_bystanders
        self._snapshots = (SnapshotClient(self._roots, cluster.directory / "snapshots")
                           if takes_snapshots else None)

    @contextlib.contextmanager
    def run_clients(self):
        join_processes([start_process(create_tree, self._roots[0], self.record_directory, 0,
                                      self._client_count)], CLIENT_EXIT_TIMEOUT)
        is_finished = multiprocessing.RawValue("b", False)
        clients = []
        try:
            for index in range(self._client_count):
                clients.append(start_process(
                    run_client, self._roots[index % len(self._roots)], self.record_directory, index,
                    len(self._roots), self._client_count, lambda: is_finished.value))
            for node, root in enumerate(self._roots if self._runs_all_workloads else []):
                arguments = root, self.record_directory, node
                clients += [
                    start_process(run_tree_client, *arguments, True, lambda: is_finished.value),
                    start_process(run_slow_writers, *arguments, lambda: is_finished.value)]
                pair = JobPair(self._roots, self.record_directory, node, lambda: is_finished.value)
                clients += map(start_process, pair.list_clients())
            for node, root in enumerate(self._roots if self._runs_bystanders else []):
                (root / BYSTANDER_DIRECTORY).mkdir(exist_ok=True)
                clients += [start_process(run_bystander, root, self.record_directory, node, step,
                                          lambda: is_finished.value)
                            for step in Bystanders().list_steps()]
            if self._snapshots:
                clients += self._start_snapshot_clients(lambda: is_finished.value)
            yield
            is_finished.value = True
            join_processes(clients, CLIENT_EXIT_TIMEOUT)
        finally:
            save_faults(self.record_directory, self.faults)
            for client in clients:
                client.kill()

    @contextlib.contextmanager
    def record_fault(self, kind, nodes):
        """The block causes a fault and removes its cause. Then waits for the cluster to recover."""
        start = time.time()
        yield
        self._cluster.wait_for_recovery()
        self.faults.append(Fault(kind, nodes, start, time.time()))

    def check_results(self):
        """Reads every file back, and checks the record and fsck. Returns whether all is well."""
        join_processes([start_process(verify_tree, root, self.record_directory, node,
                                      len(self._roots)) for node, root in enumerate(self._roots)],
                       VERIFICATION_TIMEOUT)
        fsck = run_wutong("fsck", "--data", self._cluster.mounts[0], check=False,
                          timeout=VERIFICATION_TIMEOUT)
        health = self._cluster.get_status()["health"]
        operations = load_operations(self.record_directory)
        violations = find_violations(operations, self.faults)
        if self._snapshots:
            violations += self._check_snapshots(operations)
        print(format_report(operations, self.faults, violations))
        print(f"health: {health}\nfsck: {(fsck.stdout + fsck.stderr).strip()[-3000:]}")
        self.failure_summary = "\n".join([
            f"{len(violations)} violations, health {health}, fsck exit code {fsck.returncode}",
            *map(str, violations[:5])])
        return not violations and health == "ok" and fsck.returncode == 0

    def _start_snapshot_clients(self, is_finished):
        join_processes([start_process(self._snapshots.create_probe_files, self.record_directory)],
                       CLIENT_EXIT_TIMEOUT)
        return [start_process(self._snapshots.take_snapshots, is_finished),
                *(start_process(self._snapshots.run_probe, self.record_directory, node, is_finished)
                  for node in range(len(self._roots)))]

    def _check_snapshots(self, live_operations):
        join_processes([start_process(self._snapshots.verify_snapshots)], VERIFICATION_TIMEOUT)
        operations = load_operations(self._snapshots.record_directory)
        print(f"operations on snapshots: {dict(Counter(item.name for item in operations))}")
        return find_snapshot_violations(operations, live_operations, self.faults)
