"""Runs workers concurrently. A worker is a generator that yields after each checked step.

Each worker gets its own process, because threads would rarely be in the kernel together.
"""

import multiprocessing
import multiprocessing.connection
import os
import random
import signal
import time
import traceback

STALL_TIMEOUT = 120
MAX_MESSAGE_SIZE = 2000
MAX_CPU_COUNT = 6  # The share of one test in scripts/test.sh.


class WorkerProcess(multiprocessing.Process):
    def __init__(self, name, worker, cpus):
        super().__init__(name=name, daemon=True)
        self._worker = worker
        self._cpus = cpus
        self._traceback = multiprocessing.RawArray("c", MAX_MESSAGE_SIZE)
        self.must_stop = multiprocessing.RawValue("b", False)
        self.step_count = multiprocessing.RawValue("q", 0)

    def run(self):
        try:
            os.sched_setaffinity(0, self._cpus)
            for _ in self._worker:
                self.step_count.value += 1
                if self.must_stop.value:
                    break
            self._worker.close()
        except Exception:
            self._traceback.value = traceback.format_exc().encode()[-MAX_MESSAGE_SIZE:]

    def describe_failure(self):
        """Returns an empty string if the worker has ended without a failure."""
        if self.exitcode is None:
            return f"stalled for {STALL_TIMEOUT} s"
        if self.exitcode < 0:
            return signal.Signals(-self.exitcode).name
        return self._traceback.value.decode(errors="replace")


def run_workers(workers_by_case, duration, inject_faults=lambda: None):
    """Runs the workers during `inject_faults` and for `duration` further seconds.

    Fails if a worker raises an exception, gets a signal or stalls.
    """
    cpus = sorted(os.sched_getaffinity(0))
    cpus = random.sample(cpus, min(len(cpus), MAX_CPU_COUNT))
    processes = [WorkerProcess(f"{case}: {worker.__name__}", worker, cpus)
                 for case, workers in workers_by_case.items() for worker in workers]
    for process in processes:
        process.start()
    try:
        inject_faults()
        multiprocessing.connection.wait([process.sentinel for process in processes], duration)
    finally:
        for process in processes:
            process.must_stop.value = True
        deadline = time.monotonic() + STALL_TIMEOUT
        failures = []
        for process in processes:
            process.join(max(0, deadline - time.monotonic()))
            if failure := process.describe_failure():
                failures.append(f"{process.name}, step {process.step_count.value}: {failure}")
            process.kill()
    assert not failures, "\n".join(failures)
    print(f"{sum(process.step_count.value for process in processes)} steps")


def spin_randomly(max_seconds):
    """Busy-waits, because `sleep` is too coarse to vary the order of two requests."""
    deadline = time.perf_counter() + random.uniform(0, max_seconds)
    while time.perf_counter() < deadline:
        pass
