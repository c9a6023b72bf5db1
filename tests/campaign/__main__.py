"""The command line of scripts/campaign.sh."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from local_cluster import LocalCluster
from namespace_cluster import NamespaceCluster

from .checker import find_violations
from .client_processes import run_client, start_process, verify_tree
from .faults import (DEFAULT_KINDS, DISK_DAMAGE, FAULT_KINDS, RESTART_KINDS, draw_faults,
                     inject_fault)
from .history import Fault, load_faults, load_operations, save_faults
from .recorded_load import RecordedLoad
from .report import format_report
from .slow_writer_checker import MAX_DIRTY_SECONDS
from .tree_campaign import run_tree_campaign
from .workload import create_tree

DAMAGE_SECONDS = 8


def run_faults(cluster, load, options):
    generator = random.Random(options.seed)
    deadline = time.monotonic() + options.seconds
    with load.run_clients():
        for kind, nodes, seconds in draw_faults(cluster, options.faults, generator):
            time.sleep(generator.uniform(1, 4) + generator.choice([0, 0, MAX_DIRTY_SECONDS]))
            if time.monotonic() > deadline:
                break
            print(f"{time.time():.3f} {kind} of nodes {nodes} for {seconds:.1f} s", flush=True)
            if kind in DISK_DAMAGE:
                start = time.time()
                DISK_DAMAGE[kind](cluster.get_data_directory(nodes[0]) / "disk")
                time.sleep(DAMAGE_SECONDS)
                load.faults.append(Fault(kind, [], start, time.time()))
            with load.record_fault(kind, [] if kind in RESTART_KINDS else nodes):
                inject_fault(cluster, kind, nodes, seconds)
    # So that the final reads come from the disks.
    with load.record_fault("kill_all", all_nodes := list(range(cluster.node_count))):
        inject_fault(cluster, "kill_all", all_nodes, 0)
    save_faults(load.record_directory, load.faults)


def check_under_faults(directory, options):
    print(f"seed {options.seed}, directory {directory}", flush=True)
    cluster = NamespaceCluster(directory, options.nodes, disk_size="16G",
                               settings={"replica_count": options.replica_count})
    try:
        cluster.start()
        load = RecordedLoad(cluster, options.clients_per_node, runs_all_workloads=True,
                            runs_bystanders=True, takes_snapshots=options.snapshots)
        run_faults(cluster, load, options)
        return load.check_results()
    finally:
        cluster.stop()


def check_trees_without_faults(directory, options):
    (directory / "record").mkdir()
    arguments = directory / "record", options.seconds, options.clients_per_node
    if options.local_disk:
        return run_tree_campaign([directory / "root"] * options.nodes, *arguments)
    cluster = LocalCluster(directory / "cluster", options.nodes)
    try:
        cluster.start()
        return run_tree_campaign(cluster.mounts, *arguments)
    finally:
        cluster.stop()


def run_campaign(check, options):
    directory = Path(tempfile.mkdtemp(prefix="wutong-campaign-", dir=options.parent_directory))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    has_passed = check(directory, options)
    if has_passed and not options.keep:
        shutil.rmtree(directory)
    print("passed" if has_passed else f"FAILED; the record, logs and disks are in {directory}")
    return has_passed


def prepare_tree(options):
    create_tree(options.root, options.record, options.node,
                options.nodes * options.clients_per_node)
    return True


def record_clients(options):
    deadline = time.monotonic() + options.seconds
    client_count = options.nodes * options.clients_per_node
    clients = [start_process(run_client, options.root, options.record, index, options.nodes,
                             client_count, lambda: time.monotonic() > deadline)
               for index in range(options.node, client_count, options.nodes)]
    for client in clients:
        client.join()
    return all(client.exitcode == 0 for client in clients)


def record_verification(options):
    verify_tree(options.root, options.record, options.node, options.nodes)
    return True


def check_record(options):
    operations, faults = load_operations(options.record), load_faults(options.record)
    if not operations:
        sys.exit(f"{options.record} contains no operations")
    violations = find_violations(operations, faults, options.clock_tolerance)
    print(format_report(operations, faults, violations))
    return not violations


def parse_directory(text):
    if not Path(text).is_dir():
        raise argparse.ArgumentTypeError(f"{text!r} is not a directory")
    return Path(text).resolve()


def parse_options():
    parser = argparse.ArgumentParser(prog="campaign.sh", description="See docs/promises.md.")
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function, description in [
            ("run", partial(run_campaign, check_under_faults),
             "run a whole campaign on this machine; needs root"),
            ("trees", partial(run_campaign, check_trees_without_faults),
             "check only the linearizability of contended trees, without faults; needs root"),
            ("prepare", prepare_tree, "on one of several machines: create the initial tree"),
            ("record", record_clients, "on each machine: run and record its clients"),
            ("verify", record_verification, "on each machine, afterwards: read everything back"),
            ("check", check_record, "check the merged records of all machines")]:
        commands[name] = subparsers.add_parser(name, help=description)
        commands[name].set_defaults(function=function)

    def add_option(command_names, *flags, **settings):
        for name in command_names.split():
            commands[name].add_argument(*flags, **settings)

    add_option("prepare record verify", "root", type=lambda text: Path(text).absolute(),
               help="the directory on the mount that `prepare` creates")
    add_option("prepare record verify check", "record", type=parse_directory,
               help="a local directory for the record")
    add_option("prepare record verify", "--node", type=int, required=True,
               help="this machine's index, from 0")
    add_option("run trees prepare record verify", "--nodes", type=int, default=6)
    add_option("run trees prepare record", "--clients-per-node", type=int, default=2)
    add_option("run trees record", "--seconds", type=float, default=240)
    add_option("run", "--seed", type=int, default=random.randrange(1 << 32),
               help="fixes the faults, but not their timing or the clients' choices")
    add_option("run", "--faults", nargs="+", choices=FAULT_KINDS, default=DEFAULT_KINDS)
    add_option("run", "--replica-count", type=int, choices=[2, 3], default=2)
    add_option("run", "--snapshots", action=argparse.BooleanOptionalAction, default=True,
               help="also take, read and delete snapshots")
    add_option("run trees", "--parent-directory", type=parse_directory, default="/var/tmp")
    add_option("run trees", "--keep", action="store_true", help="keep a passed run's directory")
    add_option("trees", "--local-disk", action="store_true",
               help="check the file system of the parent directory instead of a cluster")
    add_option("check", "--clock-tolerance", type=float, default=0, metavar="SECONDS",
               help="the largest difference between two machines' clocks")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    sys.exit(0 if parsed_options.function(parsed_options) else 1)
