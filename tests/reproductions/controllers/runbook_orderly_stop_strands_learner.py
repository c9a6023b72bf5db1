#!/usr/bin/python3
"""The orderly stop of a controller leaves a quorum, although another is catching up after a crash.

Trigger: node2 crashes and discards its etcd data. While it is a learner, which a pause prolongs by
2 s, node1 is stopped. The control stops node1 after the promotion.
"""

import signal
import threading
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    poll_until,
    write_files,
)


def stop_beside_learner(root_directory: Path) -> str:
    settings = {1: ["has_disk=false"], 2: ["has_disk=false"]}
    machines = create_cluster(
        root_directory, 4, "initial_storage_node_count=2", machine_settings=settings
    )
    first, stopped, crashed, reader = machines
    files = write_files([first], "shot", 20, 20 * KIB)
    crashed.kill_node()
    first.wait_for_copies()
    log_offset = len(crashed.read_log())
    threading.Thread(target=crashed.start_node).start()
    assert poll_until(lambda: "as a learner" in crashed.read_log()[log_offset:], 30, 0.002)
    if IS_CONTROL:
        crashed.wait_for_health()
    else:
        crashed.signal_node(signal.SIGSTOP)
        threading.Timer(2, crashed.signal_node, [signal.SIGCONT]).start()
    stopped.stop_node()
    if not poll_until(lambda: "is voting" in crashed.read_log()[log_offset:], 20):
        raise PromiseBroken(f"expected a quorum, got {first.describe_status()}")
    if failure := find_read_failure(reader, files):
        raise PromiseBroken(f"expected 20 files, got {failure}")
    return "expected a quorum, got all files"


run_scenario(stop_beside_learner)
