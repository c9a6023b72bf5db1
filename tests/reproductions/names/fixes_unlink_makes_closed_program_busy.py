#!/usr/bin/python3
"""POS-1: a program can be executed when the last close of its writable descriptor has returned.

A worker repeatedly writes a program through a mapping, as a linker does, unmaps and closes it, and
executes it. No other process opens that file, and there is neither a file lock nor a fault.
Trigger: the worker's parent creates temporary files with O_EXCL and removes them, as a build tool
does. With --control, the parent only waits.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

WORKER_SOURCE = """
import errno, mmap, os, pathlib, time
contents = pathlib.Path('/bin/true').read_bytes()
deadline = time.monotonic() + 20
refusal_count = attempt_count = 0
while time.monotonic() < deadline:
    attempt_count += 1
    descriptor = os.open('program', os.O_RDWR | os.O_CREAT, 0o755)
    os.ftruncate(descriptor, len(contents))
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = contents
        time.sleep(attempt_count % 100 / 30000)
    os.close(descriptor)
    try:
        os.waitpid(os.posix_spawn('./program', ['true'], {}), 0)
    except OSError as error:
        assert error.errno == errno.ETXTBSY, error
        refusal_count += 1
    os.unlink('program')
print(refusal_count, attempt_count)
"""
PARENT_SOURCE = """
import subprocess, sys
worker = subprocess.Popen([sys.executable, '-c', worker_source], cwd=directory,
                          stdout=subprocess.PIPE)
while not is_control and worker.poll() is None:
    open(directory / 'temporary', 'x').close()
    os.unlink(directory / 'temporary')
worker.wait()
"""


def check_execution_refusals(cluster):
    parents = []
    for index in range(3):
        directory = cluster.mounts[0] / str(index)
        directory.mkdir()
        parents.append(
            Program(directory=directory, worker_source=WORKER_SOURCE, is_control=IS_CONTROL)
        )
        parents[-1].send_source(PARENT_SOURCE)
    assert not any(parent.read_result().error for parent in parents)
    counts = [map(int, parent.run_source("worker.stdout.read()").split()) for parent in parents]
    refusal_count, attempt_count = map(sum, zip(*counts))
    return Verdict(refusal_count == 0, f"no ETXTBSY in {attempt_count} executions", refusal_count)


run_case(check_execution_refusals)
