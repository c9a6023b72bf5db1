#!/usr/bin/python3
"""Without a lease, a node answers nothing as a lock master, and returns nothing stale.

Trigger: the node that masters a file's locks is cut off. A peer then takes a write lock on the
file, and a process on the cut-off node calls F_GETLK on a descriptor that stayed open. A stall
or an error is correct. --control leaves out the partition.
"""

import fcntl
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check
from remote_interpreter import RemoteInterpreter

GET_LOCK_TYPE = (
    "struct.unpack('hhqqi4x', fcntl.fcntl(file, fcntl.F_GETLK, "
    "struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 0, 0, 0)))[0]"
)


def check_query(cluster):
    (cluster.mounts[3] / "lock").write_text("job")  # Its creator is its master.
    observer, holder = (RemoteInterpreter(cluster.mounts[index] / "lock") for index in (3, 0))
    cluster.processes += [observer.process, holder.process]
    assert observer.evaluate_expression(GET_LOCK_TYPE) == str(fcntl.F_UNLCK)
    if not IS_CONTROL_RUN:
        cluster.partition_nodes([3], [0, 1, 2])
    assert holder.evaluate_expression("fcntl.lockf(file, fcntl.LOCK_EX)") == "None"
    time.sleep(10)
    observer.send_expression(GET_LOCK_TYPE)
    result = observer.read_result(5)
    result = {str(fcntl.F_UNLCK): "F_UNLCK", str(fcntl.F_WRLCK): "F_WRLCK", None: "a stall"}.get(
        result, result
    )
    return (
        result != "F_UNLCK",
        f"expected F_WRLCK, a stall or an error 10 s after a peer took the lock, got {result}",
    )


run_check(check_query, 4)
