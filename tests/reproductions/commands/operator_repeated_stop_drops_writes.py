#!/usr/bin/python3
"""A second 'wutong node stop' aborts the first. Both exit with 0, and the node's writes are lost.

Trigger: the peers are silent for about 1 s, so the stop waits, and the command is repeated
meanwhile. The control has the same pause and one command.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    generate_content,
    run_scenario,
)


def stop_twice(root_directory: Path) -> str:
    *peers, writer = create_cluster(root_directory, 4)
    files = {f"frame.{index}": 64 * KIB for index in range(200)}
    signal.alarm(60)
    descriptors = {name: os.open(writer.mount / name, os.O_CREAT | os.O_WRONLY) for name in files}
    signal.alarm(0)
    request_reader, request_writer = os.pipe()
    reply_reader, reply_writer = os.pipe()
    # Only the child keeps the files open, so no command's exec flushes them.
    if os.fork() == 0:
        os.read(request_reader, 1)
        for name, descriptor in descriptors.items():
            os.write(descriptor, generate_content(name, files[name]))
        os.write(reply_writer, b"x")
        signal.pause()
    signal.alarm(60)
    for descriptor in descriptors.values():
        os.close(descriptor)
    os.write(request_writer, b"x")
    os.read(reply_reader, 1)
    signal.alarm(0)
    for peer in peers:
        peer.signal_node(signal.SIGSTOP)
    first_stop = ThreadPoolExecutor(1).submit(writer.try_command, "node", "stop", "--force")
    time.sleep(1)
    exit_codes = [] if IS_CONTROL else [writer.try_command("node", "stop", "--force").returncode]
    for peer in peers:
        peer.signal_node(signal.SIGCONT)
    exit_codes.append(first_stop.result().returncode)
    failure = find_read_failure(peers[0], files)
    if failure and not any(exit_codes):
        raise PromiseBroken(
            f"expected all writes after node stop with exit codes {exit_codes}, got {failure}"
        )
    return (
        f"expected all writes or a failed stop, got exit codes {exit_codes} and failure {failure}"
    )


run_scenario(stop_twice)
