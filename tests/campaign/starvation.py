"""Runs a call in a thread that waits milliseconds for a CPU after each of the node's replies."""

import contextlib
import hashlib
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

# On a saturated machine, an unbounded starvation would count as a stall of the cluster.
MAX_STARVATION_SECONDS = 0.2
_HASHED_BYTES = bytes(1 << 20)
Value = TypeVar("Value")


def call_starved(function: Callable[..., Value], *arguments: object) -> Value:
    """The calling thread competes for one core with an idle-priority thread that makes the call."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [random.choice(sorted(cores))])
    try:
        with ThreadPoolExecutor(1) as pool:
            thread_id = pool.submit(threading.get_native_id).result()
            os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
            future = pool.submit(function, *arguments)
            deadline = time.monotonic() + MAX_STARVATION_SECONDS
            while not future.done() and time.monotonic() < deadline:
                hashlib.sha256(_HASHED_BYTES)  # Releases the interpreter lock.
            os.sched_setaffinity(thread_id, cores)
            with contextlib.suppress(PermissionError):  # Only root may raise a priority.
                os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))
            return future.result()
    finally:
        os.sched_setaffinity(0, cores)
