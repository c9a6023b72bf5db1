#!/usr/bin/python3
"""After a partition, each interrupted call completes or is retried. An open file
keeps its uncommitted changes; EIO needs a peer's change or a lost file lock.

Trigger: a node is cut off and fenced while one process has unflushed writes to a file that
nobody has locked. A second process on that node then calls flock(LOCK_SH), which stalls. The
partition ends. No peer has used the file. --control makes the flock call after the partition.
"""

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check, wait_until
from remote_interpreter import RemoteInterpreter

LOCK = "fcntl.flock(file, fcntl.LOCK_SH)"


def check_writes(cluster):
    path = cluster.mounts[3] / "log"
    path.write_text("")  # Its creator is its master.
    writer, reader = RemoteInterpreter(path), RemoteInterpreter(path, "rb")
    cluster.processes += [writer.process, reader.process]
    assert reader.evaluate_expression(f"{LOCK}, fcntl.flock(file, fcntl.LOCK_UN)") == "(None, None)"
    assert writer.evaluate_expression("file.write(b'frame')") == "5"
    cluster.partition_nodes([3], [0, 1, 2])
    wait_until(lambda: cluster.get_node_statuses(0)[3]["state"] == "down", 20)
    if not IS_CONTROL_RUN:
        reader.send_expression(LOCK)
        assert reader.read_result(2) is None, "flock returned on a fenced node"
    cluster.heal_network()
    cluster.wait_for_recovery(60)
    if IS_CONTROL_RUN:
        reader.send_expression(LOCK)
    results = (
        reader.read_result(20),
        writer.evaluate_expression("file.close()"),
        (cluster.mounts[0] / "log").read_text(),
    )
    expected = ("None", "None", "frame")
    return results == expected, f"expected (flock, close, contents) = {expected}, got {results}"


run_check(check_writes, 4)
