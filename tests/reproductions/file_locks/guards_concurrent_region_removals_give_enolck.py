#!/usr/bin/python3
"""The removal of a Berkeley DB region gives ENOLCK although no program has the environment open.

Trigger (no fault): three nodes clean up the same directories at the same time, as `rm -rf` does.
Control: the files have other names.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

DIRECTORY_COUNT = 100
NAMES = [f"{'data' if IS_CONTROL else '__db'}.00{number}" for number in range(6, 0, -1)]
REMOVE = """
errors = []
for name in names:
    try:
        (directory / name).unlink(missing_ok=True)
    except OSError as error:
        errors.append(errno.errorcode[error.errno])
"""


def check_removals(cluster):
    removers = [Program(mount=mount, names=NAMES) for mount in cluster.mounts]
    errors = []
    for number in range(DIRECTORY_COUNT):
        (cluster.mounts[2] / str(number)).mkdir()
        for name in NAMES:
            (cluster.mounts[2] / str(number) / name).write_bytes(b"region")
        for remover in removers:
            remover.send_source(f"directory = mount / '{number}'{REMOVE}")
        for remover in removers:
            assert not remover.read_result().error
            errors += remover.run_source("errors")
    return Verdict(not errors, "no error", f"{len(errors)} errors {sorted(set(errors))}")


run_case(check_removals)
