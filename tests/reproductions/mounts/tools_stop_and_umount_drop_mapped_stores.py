#!/usr/bin/python3
"""`wutong umount` and `wutong node stop` exit with 0 and drop the stores of a shared mapping.

Trigger: the program stores through a mapping. Control: it uses pwrite.
"""

import mmap
import os
import signal
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)


def check_mapped_stores(root_directory: Path) -> str:
    reader, _, writer = create_cluster(root_directory, 3)
    failures = []
    for command in ("stop", "umount"):
        name = f"cache.{command}"
        assert call_with_timeout(lambda: (writer.mount / name).write_bytes(b"old"), 20) == 3
        read_descriptor, write_descriptor = os.pipe()
        if (child_id := os.fork()) == 0:
            descriptor = os.open(writer.mount / name, os.O_RDWR)
            mapping = mmap.mmap(descriptor, 3)
            if IS_CONTROL:
                os.pwrite(descriptor, b"new", 0)
            else:
                mapping[:] = b"new"
            os.write(write_descriptor, b"x")
            signal.pause()
        os.read(read_descriptor, 1)
        time.sleep(1)
        result = (
            writer.try_command("node", "stop")
            if command == "stop"
            else writer.try_command("umount", writer.mount, uses_config=False)
        )
        os.kill(child_id, signal.SIGKILL)
        content = call_with_timeout((reader.mount / name).read_bytes, 20)
        if result.returncode == 0 and content != b"new":
            is_listed = name in reader.run_command("interrupted")
            failures.append(f"{command}: exit code 0, {content=}, {is_listed=}")
        if command == "stop":
            writer.start_node()
            writer.wait_for_health()
    if failures:
        raise PromiseBroken(f"expected b'new' or a failed command, got {'; '.join(failures)}")
    return "expected b'new' or a failed command, got that for both commands"


run_scenario(check_mapped_stores, timeout=100)
