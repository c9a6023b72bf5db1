"""Runs one case on a new local cluster, in a child process with a timeout."""

import contextlib
import multiprocessing
import os
import signal
import subprocess
import sys
import traceback

from harness import run_command, start_wutong  # noqa: F401

IS_CONTROL = "--control" in sys.argv


def run_program(*arguments, timeout=60, **options):
    """Returns the CompletedProcess for any exit code."""
    command = [str(argument) for argument in arguments]
    return subprocess.run(
        command, capture_output=True, text=True, errors="replace", timeout=timeout, **options
    )


def run_in_child(case, cluster, timeout):
    receiver, sender = multiprocessing.Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            os.setpgrp()
            is_violated, message = case(cluster)
            sys.stdout.flush()
            sender.send((int(is_violated), message))
        except BaseException as error:
            traceback.print_exc()
            sender.send((2, f"expected the setup to succeed, got {error!r}"))
        finally:
            os._exit(0)
    try:
        return (
            receiver.recv()
            if receiver.poll(timeout)
            else (2, f"expected a result within {timeout} s, got none")
        )
    finally:
        for index in range(len(cluster.mounts)):
            with contextlib.suppress(OSError, ValueError):
                cluster.signal_node(index, signal.SIGCONT)
        os.killpg(pid, signal.SIGKILL)


def run_case(case, node_count=3, options=(), timeout=150):
    """`case(cluster)` returns whether the promise was violated, and the last line to print."""
    try:
        with start_wutong(node_count, "--set", "disk_prewrite_size=0", *options) as cluster:
            exit_code, message = run_in_child(case, cluster, timeout)
    except SystemExit as error:
        exit_code, message = 2, f"expected the cluster to start and stop, got {error}"
    print(message)
    sys.exit(exit_code)
