#!/usr/bin/python3
"""`wutong umount` exits with 0 while the node's writes are only in its memory.

Trigger: a program has written to 200 files that it keeps open. `wutong umount` exits with 0, and
the node is killed at once. The control waits for 8 s before the kill.
"""

import multiprocessing
import os
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    generate_content,
    run_scenario,
)

EXPECTED = "expected every write after 'wutong umount' exited with 0"


def unmount_and_kill(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4, machine_settings={3: ["has_disk=false"]})
    workstation = machines[3]
    for round_index in range(3):
        files = {f"render.{round_index}.{index}": 500 * KIB for index in range(200)}
        has_written = multiprocessing.Event()

        def write_without_close() -> None:
            for name, size in files.items():
                os.write(
                    os.open(workstation.mount / name, os.O_WRONLY | os.O_CREAT),
                    generate_content(name, size),
                )
            has_written.set()
            time.sleep(200)

        writer = multiprocessing.get_context("fork").Process(
            target=write_without_close, daemon=True
        )
        writer.start()
        assert has_written.wait(40), "the writes did not return within 40 s"
        result = workstation.try_command("umount", workstation.mount, uses_config=False)
        time.sleep(8 if IS_CONTROL else 0)
        workstation.kill_node()
        writer.kill()
        if result.returncode == 0 and (failure := find_read_failure(machines[0], files)):
            raise PromiseBroken(f"{EXPECTED}, got {failure}")
        workstation.start_node()
        workstation.wait_for_health()
    return f"{EXPECTED}, got every write"


run_scenario(unmount_and_kill)
