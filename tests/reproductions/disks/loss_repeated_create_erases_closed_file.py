#!/usr/bin/python3
"""A node whose log was given up erases a file that a peer has closed after accept-loss.

Trigger: a program on a workstation has created files, and keeps them open without writing. The
workstation is paused, both replicas of its log are lost, and the operator follows "Lost data". A
peer then renames the surviving files, and writes, syncs and closes them. The workstation resumes.
Control: the workstation is paused and fenced, but no replica is lost.
"""

import json
import multiprocessing
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    FileSizes,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    find_read_failure,
    generate_content,
    run_in_parallel,
    run_scenario,
)
from loss_support import accept_loss, list_inode_replicas

FILE_COUNT = 200
FILE_SIZE = 20_000


def hold_files_open(directory: Path, connection: Connection) -> None:
    """Runs in its own process, because each child of it would flush the open descriptors."""
    for index in range(FILE_COUNT):
        os.open(directory / f"log.{index}", os.O_WRONLY | os.O_CREAT)
    connection.send(None)
    signal.pause()


def find_log_replicas(machines: list[Machine], writer: Machine) -> list[Machine]:
    """A small file's data is in the group of its log record. Avoids the root's replicas."""
    root_replicas = list_inode_replicas(machines, ".")
    path = writer.mount / "probe"
    for _ in range(200):
        assert call_with_timeout(lambda: path.write_bytes(bytes(FILE_SIZE)), 20) == FILE_SIZE
        info = json.loads(writer.run_command("info", "--json", path, uses_config=False))
        names = [replica["node"] for replica in info["data_groups"][0]["replicas"]]
        if (replicas := [entry for entry in machines if entry.name in names]) != root_replicas:
            return replicas
    raise AssertionError("every log record has the replicas of the root directory")


def publish_files(mount: Path) -> FileSizes:
    files = {}
    for path in list(mount.glob("log.*")):
        name = f"final{path.suffix}"
        with open(path.rename(mount / name), "wb", buffering=0) as file:
            files[name] = file.write(generate_content(name, FILE_SIZE))
            os.fsync(file.fileno())
    return files


def check_closed_files(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 9, machine_settings={index: ["has_disk=false"] for index in (0, 1, 2, 8)}
    )
    peer, reader, workstation = machines[0], machines[1], machines[-1]
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=hold_files_open, args=(workstation.mount, child_connection), daemon=True
    ).start()
    assert connection.poll(30), f"{FILE_COUNT} creates have taken over 30 s"
    time.sleep(8)  # The creates are durable, and their blocks have gone home.
    log_replicas = find_log_replicas(machines, workstation)
    lost_machines = [] if IS_CONTROL else log_replicas
    workstation.signal_node(signal.SIGSTOP)
    run_in_parallel(Machine.kill_node, lost_machines)
    time.sleep(8)
    accept_loss(peer, lost_machines)
    files = call_with_timeout(lambda: publish_files(peer.mount), 60)
    assert isinstance(files, dict) and files, f"no file was published: {files!r}"
    assert find_read_failure(reader, files) is None
    peer.run_command("fsck", "--data")

    workstation.signal_node(signal.SIGCONT)
    call_with_timeout(lambda: os.listdir(workstation.mount), 60)
    failure = find_read_failure(reader, files)
    sizes = call_with_timeout(lambda: {(reader.mount / name).stat().st_size for name in files}, 30)
    check = peer.try_command("fsck", "--data")
    findings = sorted({line.partition(":")[0] for line in check.stdout.splitlines()})
    message = (
        f"expected the closed contents, got {failure or 'them'}; sizes {sizes}, fsck {findings}"
    )
    if failure or check.returncode != 0:
        raise PromiseBroken(message)
    return message


run_scenario(check_closed_files)
