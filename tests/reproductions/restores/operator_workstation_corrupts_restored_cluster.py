#!/usr/bin/python3
"""A workstation's saved map replaces that of a restored cluster, and closed files are lost.

Trigger: every controller and disk of a stopped cluster is restored from one consistent backup.
The cluster is healthy, and publishes new files. A workstation without a disk then starts with
the map that it saved after the backup. The control deletes the workstation's data directory
first.
"""

import itertools
import multiprocessing
import shutil
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    generate_content,
    run_in_parallel,
    run_scenario,
    write_files,
)

FILE_SIZE = 20 * KIB


def run_while_stopped(machines: list[Machine], command: str) -> None:
    run_in_parallel(Machine.stop_node, machines)
    time.sleep(1)
    for machine in machines[:3]:
        subprocess.run(command, shell=True, check=True, cwd=machine.directory)


def publish_files(machine: Machine, record_path: Path) -> None:
    with record_path.open("a", buffering=1) as record:
        for index in itertools.count():
            name = f"shot/{index % 4}/{machine.name}.{index}"
            (machine.mount / name).write_bytes(generate_content(name, FILE_SIZE))
            record.write(f"{name}\n")
            time.sleep(0.01)


def restore_cluster(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 4, "stop_timeout_seconds=3", machine_settings={3: ["has_disk=false"]}
    )
    servers, workstation = machines[:3], machines[3]
    files = write_files(machines, "shot", 100, FILE_SIZE)
    run_while_stopped(machines, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    run_in_parallel(Machine.start_node, machines)
    for machine in servers * 3:  # Rolling restarts advance the epoch.
        machine.wait_for_health()
        machine.stop_node()
        machine.start_node()
        machine.wait_for_health()
    time.sleep(2)
    run_while_stopped(machines, "rm -r etc lib disks && mv backup/* .")
    run_in_parallel(Machine.start_node, servers)
    run_in_parallel(Machine.wait_for_health, servers)
    servers[0].run_command("fsck")

    record_path = root_directory / "closed-files"
    context = multiprocessing.get_context("fork")
    publishers = [
        context.Process(target=publish_files, args=(server, record_path)) for server in servers
    ]
    for publisher in publishers:
        publisher.start()
    time.sleep(3)
    if IS_CONTROL:
        shutil.rmtree(workstation.directory / "lib")
    workstation.try_command("node", "start")
    time.sleep(8)
    servers[0].try_command("node", "wait", "--timeout", 60)
    for publisher in publishers:
        publisher.kill()
    files |= dict.fromkeys(record_path.read_text().split(), FILE_SIZE)
    failure = find_read_failure(servers[0], files, timeout=60)
    check = servers[0].try_command("fsck", timeout=30)
    if failure or check.returncode != 0:
        kinds = sorted({line.split(":")[0] for line in check.stdout.splitlines()[:-1]})
        raise PromiseBroken(
            f"expected every closed file and a clean fsck, got {failure or 'every file'}, "
            f"and fsck exit code {check.returncode} with {kinds}"
        )
    return "expected every closed file and a clean fsck, got both"


run_scenario(restore_cluster)
