#!/usr/bin/python3
"""`close` succeeds although the node's log, with earlier writes of that descriptor, was given up.

Trigger: a program on a workstation writes and syncs the first half of a file. The workstation is
paused at once, both replicas of its log are lost, and the operator follows "Lost data". The
workstation resumes, and the program writes the second half and closes the file.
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
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_in_parallel,
    run_scenario,
)
from loss_support import accept_loss, list_inode_replicas

HALF_CONTENTS = b"x" * 20_000


def write_file(writer: Machine, name: str, connection: Connection) -> None:
    """Runs in its own process, because each child of it would flush the open descriptor."""
    try:
        with open(writer.mount / name, "r+b", buffering=0) as file:
            file.write(HALF_CONTENTS)
            os.fsync(file.fileno())
            writer.signal_node(signal.SIGSTOP)
            connection.send(None)
            connection.recv()
            file.write(HALF_CONTENTS)
            os.fsync(file.fileno())
        connection.send(None)
    except OSError as error:
        connection.send(error)


def select_file(machines: list[Machine], writer: Machine) -> tuple[str, list[Machine]]:
    """Returns an empty file, and the log's replicas, which are not those of its inode or parent."""
    root_replicas = list_inode_replicas(machines, ".")
    probe_path = writer.mount / "probe"
    for index in range(200):
        name = f"frame.{index}"
        assert call_with_timeout((machines[3 + index % 5].mount / name).touch, 20) is None
        # A small file's data is in the group of its log record.
        call_with_timeout(lambda: probe_path.write_bytes(HALF_CONTENTS), 20)
        info = json.loads(writer.run_command("info", "--json", probe_path, uses_config=False))
        names = [replica["node"] for replica in info["data_groups"][0]["replicas"]]
        log_replicas = [machine for machine in machines if machine.name in names]
        if log_replicas not in (root_replicas, list_inode_replicas(machines, name)):
            return name, log_replicas
    raise AssertionError("every log record has the replicas of the root directory or the inode")


def check_closed_file(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 9, machine_settings={index: ["has_disk=false"] for index in (0, 1, 2, 8)}
    )
    reader, writer = machines[0], machines[-1]
    name, log_replicas = select_file(machines, writer)
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=write_file, args=(writer, name, child_connection), daemon=True
    ).start()
    assert connection.poll(30) and connection.recv() is None, "the first fsync has failed"
    lost_machines = [] if IS_CONTROL else log_replicas
    run_in_parallel(Machine.kill_node, lost_machines)
    time.sleep(8)
    output = accept_loss(reader, lost_machines)
    writer.signal_node(signal.SIGCONT)
    connection.send(None)
    assert connection.poll(60), "close has not returned within 60 s"
    expectation = "expected a failed close or the closed contents"
    if error := connection.recv():
        return f"{expectation}, got {error!r}"
    contents = call_with_timeout((reader.mount / name).read_bytes, 30)
    assert isinstance(contents, bytes), f"cannot read {name}: {contents!r}"
    lines = [line for line in output.splitlines() if line.endswith(f'/{name}"')]
    message = (
        f"{expectation}, got {len(contents)} bytes with {contents.count(0)} zeros; "
        f"accept-loss printed {lines}"
    )
    if contents != 2 * HALF_CONTENTS:
        raise PromiseBroken(message)
    return message


run_scenario(check_closed_file)
