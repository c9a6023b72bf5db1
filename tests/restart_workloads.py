"""Programs that keep their descriptors, mappings and locks while nodes restart.

`restart_workloads.py MOUNT INDEX` runs them until its input ends, and prints a report.
`restart_workloads.py --verify MOUNT REPORTS` compares the files with the list of all reports.
"""

import concurrent.futures
import fcntl
import json
import mmap
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

RECORD_SIZE = 3 * 2**19  # The kernel splits it into two requests.
MAPPING_SIZE = 2**24
STEP_INTERVAL = 0.01
stop_event = multiprocessing.Event()


def publish_frames(index, step):
    name = f"frame-{index}-{step % 50}"
    with open(f"{name}.tmp", "w+b") as file:
        file.write(name.encode() * 1000)
    os.rename(f"{name}.tmp", name)
    assert Path(name).read_bytes() == name.encode() * 1000


def prepare_counter():
    descriptor = os.open("counter", os.O_CREAT | os.O_RDWR)

    def increment_counter(_index, _step):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        value = int(os.pread(descriptor, 20, 0) or 0)
        time.sleep(STEP_INTERVAL)
        os.pwrite(descriptor, b"%d" % (value + 1), 0)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    return increment_counter


def prepare_log():
    descriptor = os.open("log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)

    def append_record(index, _step):
        size = os.write(descriptor, bytes([index + 1]) * RECORD_SIZE)
        assert size == RECORD_SIZE, f"wrote {size} bytes"
        time.sleep(20 * STEP_INTERVAL)
    return append_record


def prepare_mapping():
    mappings = {}

    def increment_bytes(index, step):
        if not mappings:
            descriptor = os.open(f"mapped-{index}", os.O_CREAT | os.O_RDWR)
            os.ftruncate(descriptor, MAPPING_SIZE)
            mappings[index] = mmap.mmap(descriptor, 0)
        apply_stores(mappings[index], step)
    return increment_bytes


def apply_stores(memory, step):
    for offset in random.Random(step).sample(range(MAPPING_SIZE), 20):
        memory[offset] = (memory[offset] + 1) % 256


WORKLOADS = {"frames": lambda: publish_frames, "counter": prepare_counter, "log": prepare_log,
             "mapping": prepare_mapping}


def run_workload(name, index):
    """Returns the number of steps, and the duration of the longest."""
    run_step = WORKLOADS[name]()
    step_count, max_seconds = 0, 0
    while step_count == 0 or not stop_event.wait(STEP_INTERVAL):
        start_time = time.monotonic()
        run_step(index, step_count)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        step_count += 1
    return step_count, round(max_seconds, 3)


def run_workloads(index):
    report = {"errors": []}
    with concurrent.futures.ProcessPoolExecutor(len(WORKLOADS)) as executor:
        futures = {name: executor.submit(run_workload, name, index) for name in WORKLOADS}
        print("started", flush=True)
        sys.stdin.read()
        stop_event.set()
    for name, future in futures.items():
        if future.exception():
            report["errors"].append(f"{name}: {future.exception()!r}")
        else:
            report[name] = future.result()
    print(json.dumps(report), flush=True)


def verify_files(reports):
    assert int(Path("counter").read_text()) == sum(report["counter"][0] for report in reports)
    record_counts = [0] * len(reports)
    with open("log", "rb") as log:
        while record := log.read(RECORD_SIZE):
            assert record == record[:1] * RECORD_SIZE, f"the record before {log.tell()} is torn"
            record_counts[record[0] - 1] += 1
    assert record_counts == [report["log"][0] for report in reports]
    for index, report in enumerate(reports):
        expected = bytearray(MAPPING_SIZE)
        for step in range(report["mapping"][0]):
            apply_stores(expected, step)
        assert Path(f"mapped-{index}").read_bytes() == expected, f"mapped-{index} lacks stores"


if __name__ == "__main__":
    os.chdir(sys.argv[-2])
    if sys.argv[1] == "--verify":
        verify_files(json.loads(sys.argv[-1]))
    else:
        run_workloads(int(sys.argv[-1]))
