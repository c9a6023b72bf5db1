#!/usr/bin/python3
"""syncfs breaks the write lease on a mapped file, and stalls for lease-break-time (45 s).

Trigger (no fault): a program has a write lease on a file and a shared mapping of it. Another
program on its node calls syncfs.
Control: the file is not mapped.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

TAKE_LEASE = """
import signal
signals = []
signal.signal(signal.SIGIO, lambda number, _: signals.append(number))
descriptor = os.open(mount / 'cache', os.O_RDWR | os.O_CREAT)
os.write(descriptor, b'x' * 5000)
fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
"""


def check_lease(cluster):
    holder, caller = [Program(mount=cluster.mounts[0]) for _ in range(2)]
    holder.run_source(TAKE_LEASE)
    if not IS_CONTROL:
        holder.run_source("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1")
    result = caller.try_source("ctypes.CDLL(None).syncfs(os.open(mount, os.O_RDONLY))", 10)
    signal_count = holder.run_source("len(signals)")
    holder.run_source("fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)")
    return Verdict(
        result.value == 0 and signal_count == 0,
        "0 SIGIO and 0 from syncfs",
        f"{signal_count} SIGIO and {result.error or result.value} from syncfs",
    )


run_case(check_lease)
