"""Runs a call in a thread that waits milliseconds for a CPU after each of the node's replies."""

import hashlib
import os
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_HASHED_BYTES = bytes(1 << 20)
Value = TypeVar("Value")


def call_starved(function: Callable[..., Value], *arguments: object) -> Value:
    """The calling thread competes for one core with an idle-priority thread that makes the call."""
    def call_with_idle_priority() -> Value:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        return function(*arguments)

    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [random.choice(sorted(cores))])
    try:
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(call_with_idle_priority)
            while not future.done():
                hashlib.sha256(_HASHED_BYTES)  # Releases the interpreter lock.
            return future.result()
    finally:
        os.sched_setaffinity(0, cores)
