#!/usr/bin/python3
"""The follower of a growing file reads no byte that nobody wrote.

Trigger: one thread opens a file, and two others read across its end in a loop. A thread of
higher priority preempts them while a peer appends. There is no fault. The kernel must preempt
system calls (preempt=full), so the case runs in a QEMU guest unless --this-kernel is given.
Control: each reading thread opens the file itself.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, compile_program, enter_preemptible_kernel, run_case

FILE_COUNT = 1000


def check_reads(cluster):
    program_path = compile_program(cluster, "known_growing_read.c")
    output = subprocess.check_output(
        [program_path, *cluster.mounts[:2], str(FILE_COUNT), str(int(IS_CONTROL))], timeout=150
    )
    append_count, wrong_count = map(int, output.split())
    return Verdict(
        wrong_count == 0, "no read with zeros", f"{wrong_count} in {append_count} appends"
    )


enter_preemptible_kernel()
run_case(check_reads, 2, "128M")
