#!/usr/bin/python3
"""`wutong node stop` (with --umount, `wutong umount`) exits with 0 although it drops a write.

Trigger: the node is paused and fenced, a peer appends to its open file, and the command arrives
before the node has rejoined. Control: no peer appends, so the write is saved.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
import sys
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)


def append_byte(path: Path) -> None:
    with open(path, "ab") as file:
        file.write(b"+")


def check_exit_code(root_directory: Path) -> str:
    peer, _, _, writer = create_cluster(root_directory, 4)
    assert call_with_timeout(lambda: (writer.mount / "frame").write_bytes(b"old"), 20) == 3
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() == 0:
        os.write(os.open(writer.mount / "frame", os.O_RDWR), b"new")
        writer.signal_node(signal.SIGSTOP)
        os.write(write_descriptor, b"x")
        signal.pause()
    os.read(read_descriptor, 1)
    time.sleep(4.5)
    if not IS_CONTROL:
        assert call_with_timeout(lambda: append_byte(peer.mount / "frame"), 30) is None
    arguments = (
        ["umount", writer.mount]
        if "--umount" in sys.argv
        else ["node", "stop", "--force", "--config", writer.config_path]
    )
    command = ThreadPoolExecutor(1).submit(writer.try_command, *arguments, uses_config=False)
    time.sleep(0.7)
    writer.signal_node(signal.SIGCONT)
    exit_code = command.result().returncode
    content = call_with_timeout((peer.mount / "frame").read_bytes, 20)
    has_logged_drop = "dropped the uncommitted writes" in writer.read_log()
    message = f"expected the write or exit code 1, got {exit_code=}, {content=}, {has_logged_drop=}"
    if exit_code == 0 and not content.startswith(b"new"):
        raise PromiseBroken(message)
    return message


run_scenario(check_exit_code, timeout=120)
