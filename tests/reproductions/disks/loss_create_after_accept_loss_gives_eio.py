#!/usr/bin/python3
"""A file that is written and closed after accept-loss has ended gives EIO on every node.

Trigger: a workstation is paused just after it has created a file. Both replicas of the inode's
group are lost, and the operator follows "Lost data". The workstation resumes, and the program
writes the file and closes it.
Control: the workstation is paused and fenced, but no replica is lost.
"""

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
    create_cluster,
    find_read_failure,
    generate_content,
    run_in_parallel,
    run_scenario,
)
from loss_support import accept_loss, list_inode_replicas

GROUP_SHIFT = 37  # See docs/block-numbers.md#st_ino.
FILE_SIZE = 100_000


def write_file(machines: list[Machine], connection: Connection) -> None:
    """Runs in its own process, because each child of it would flush the open descriptor."""
    writer = machines[-1]
    # A create is logged within 50 ms, so an earlier file must show the replicas of its group.
    replicas_by_group = {}
    root_replicas = list_inode_replicas(machines, ".")
    for index in range(500):
        name = f"frame.{index}"
        descriptor = os.open(writer.mount / name, os.O_WRONLY | os.O_CREAT)
        group = os.fstat(descriptor).st_ino >> GROUP_SHIFT
        if replicas_by_group.get(group) not in (None, root_replicas):
            break
        os.close(descriptor)
        if group not in replicas_by_group:
            replicas_by_group[group] = list_inode_replicas(machines, name)
    else:
        raise AssertionError("every inode has the replicas of the root directory")
    writer.signal_node(signal.SIGSTOP)
    connection.send((name, replicas_by_group[group]))
    connection.recv()
    try:
        with open(descriptor, "wb") as file:
            file.write(generate_content(name, FILE_SIZE))
            file.flush()
            os.fsync(descriptor)
        connection.send(None)
    except OSError as error:
        connection.send(error)


def check_closed_file(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 9, machine_settings={index: ["has_disk=false"] for index in (0, 1, 2, 8)}
    )
    reader, writer = machines[0], machines[-1]
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=write_file, args=(machines, child_connection), daemon=True
    ).start()
    assert connection.poll(30), "the writer has created no suitable file within 30 s"
    name, replicas = connection.recv()
    time.sleep(6)
    lost_machines = [] if IS_CONTROL else replicas
    run_in_parallel(Machine.kill_node, lost_machines)
    time.sleep(6)
    output = accept_loss(reader, lost_machines)
    writer.signal_node(signal.SIGCONT)
    connection.send(None)
    assert connection.poll(60), "close has not returned within 60 s"
    if error := connection.recv():
        return f"expected a failed close or the closed contents, got {error!r}"
    failure = find_read_failure(reader, {name: FILE_SIZE})
    message = (
        f"expected the closed contents, got {failure or 'them'}; {reader.describe_status()}, "
        f"fsck exit code {reader.try_command('fsck', '--data').returncode}, "
        f"listed by accept-loss: {name in output}"
    )
    if failure:
        raise PromiseBroken(message)
    return message


run_scenario(check_closed_file)
