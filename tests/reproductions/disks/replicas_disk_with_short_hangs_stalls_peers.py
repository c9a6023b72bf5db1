#!/usr/bin/python3
"""When one disk fails, the other machines see no error and stall for under 6 s.

Trigger: each write to one of four disks takes 2.5 s, as on a failing drive that retries. Every
completion resets the node's count of stalled checks, so the disk stays in service, and health
stays ok. --control hangs that disk instead.
"""

import itertools
import os
import threading
import time

import search_path  # noqa: F401
from storage_support import DISKLESS_CONTROLLERS, KIB, MIB, print_step, run_scenario, wait_until

FAULTY_NODE = 3
WRITE_DELAY_MICROSECONDS = 2_500_000
OBSERVATION_SECONDS = 35
MAX_STALL_SECONDS = 6


def publish_frames(directory, durations, is_finished):
    def measure_call(function, *arguments):
        start_time = time.monotonic()
        result = function(*arguments)
        durations.append((time.monotonic() - start_time, function.__name__))
        return result

    for index in itertools.count():
        path = directory / f"frame-{threading.get_ident()}-{index}"
        descriptor = measure_call(os.open, f"{path}.tmp", os.O_WRONLY | os.O_CREAT)
        measure_call(os.write, descriptor, bytes(600 * KIB))
        measure_call(os.close, descriptor)
        measure_call(os.rename, f"{path}.tmp", path)
        measure_call(os.unlink, path)
        if is_finished.wait(0.3):
            return


def delay_writes(environment):
    disk = environment.create_faulty_disk(512 * MIB)
    cluster = environment.start_cluster(
        7, "512M", {**DISKLESS_CONTROLLERS, f"{FAULTY_NODE}:disk_path": disk.path}
    )
    wait_until(cluster.is_settled)
    durations, is_finished, writers = [], threading.Event(), []
    for mount in cluster.mounts[:FAULTY_NODE]:
        (directory := mount / f"shot{mount.name}").mkdir()
        arguments = (directory, durations, is_finished)
        writers.append(threading.Thread(target=publish_frames, args=arguments, daemon=True))
        writers[-1].start()
    time.sleep(4)
    print_step(f"longest call before the fault: {max(durations)[0]:.1f} s")
    fault = ("hang", 1) if environment.is_control else ("delay", 0, WRITE_DELAY_MICROSECONDS, 0)
    disk.send_command(*fault)
    time.sleep(OBSERVATION_SECONDS)
    # A child process would flush the writers' open files, so this uses no command.
    status = cluster.send_admin_request(0, b'{"command": "status"}')["result"]
    removal_count = cluster.read_log(FAULTY_NODE).count("goes out of service")
    is_finished.set()
    disk.remove_faults()
    for writer in writers:
        writer.join(30)
    stall, call_name = max(durations)
    long_call_count = sum(duration >= MAX_STALL_SECONDS for duration, _ in durations)
    return (
        stall < MAX_STALL_SECONDS,
        f"each call on a healthy machine to take under {MAX_STALL_SECONDS} s",
        f"{long_call_count} longer calls, and {stall:.1f} s for {call_name}; "
        f"health={status['health']}; the disk went out of service {removal_count} times",
    )


run_scenario(delay_writes, timeout=120)
