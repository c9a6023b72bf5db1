#!/usr/bin/python3
"""`node stop` drops mapped stores if the cluster stalls for 4 s, although it then leaves in order.

Trigger: a program has stored 256 MiB through a mapping. Control: no pause.
"""

import mmap
import os
import signal
from pathlib import Path

import search_path  # noqa: F401
from forced_stop import get_forced_stop_arguments
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)

FILE_SIZE = 256 << 20


def stop_writer(root_directory: Path) -> str:
    *peers, writer = create_cluster(
        root_directory,
        4,
        "memory_budget=256M",
        disk_size="1G",
        machine_settings={3: ["has_disk=false"]},
    )
    read_descriptor, write_descriptor = os.pipe()
    if (child_id := os.fork()) == 0:
        descriptor = os.open(writer.mount / "cache", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        os.fsync(descriptor)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        mapping[:] = b"n" * FILE_SIZE
        os.write(write_descriptor, b"x")
        signal.pause()
    os.read(read_descriptor, 1)
    address = writer.get_status()["active_controller"]
    controller = next(peer for peer in peers if address == f"{peer.host}:7400")
    if not IS_CONTROL:
        controller.signal_node(signal.SIGSTOP)
    result = writer.try_command(*get_forced_stop_arguments(writer.program))
    controller.signal_node(signal.SIGCONT)
    os.kill(child_id, signal.SIGKILL)
    byte_count = call_with_timeout(lambda: (peers[1].mount / "cache").read_bytes().count(b"n"), 40)
    message = (
        f"expected {FILE_SIZE} stored bytes, got {byte_count}; stop exited with {result.returncode}"
    )
    if byte_count != FILE_SIZE:
        raise PromiseBroken(message)
    return message


run_scenario(stop_writer, timeout=120)
