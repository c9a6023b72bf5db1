"""Runs the tree workload alone and without faults, on any file system."""

import os
import time
from pathlib import Path

from .checker import find_violations
from .client_processes import join_processes, run_tree_client, start_process
from .history import Recorder, load_operations
from .report import format_report
from .tree_workload import create_trees, read_trees

CLIENT_EXIT_TIMEOUT = 120


def record_final_state(root: Path, record_directory: Path, node: int) -> None:
    os.chdir(root)
    read_trees(Recorder(record_directory, node))


def run_tree_campaign(roots: list[Path], record_directory: Path, seconds: float,
                      clients_per_node: int) -> bool:
    """`roots` has one empty directory as each node sees it. Returns whether nothing is violated."""
    create_trees(roots[0])
    deadline = time.monotonic() + seconds
    join_processes([start_process(run_tree_client, root, record_directory, node, False,
                                  lambda: time.monotonic() > deadline)
                    for node, root in enumerate(roots) for _ in range(clients_per_node)],
                   seconds + CLIENT_EXIT_TIMEOUT)
    join_processes([start_process(record_final_state, root, record_directory, node)
                    for node, root in enumerate(roots)], CLIENT_EXIT_TIMEOUT)
    operations = load_operations(record_directory)
    violations = find_violations(operations, [])
    print(format_report(operations, [], violations))
    return not violations
