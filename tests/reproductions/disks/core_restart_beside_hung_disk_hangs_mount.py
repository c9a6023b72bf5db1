#!/usr/bin/python3
"""A restart either keeps the open files of the mount, or is refused and changes nothing.

Trigger: one of a node's two disks hangs, and has gone out of service. 'wutong node restart' runs
while a file is open, and again once the disk has recovered. --control leaves out the hang.
"""

import os
import time

import search_path  # noqa: F401
from storage_support import MIB, poll_until, print_step, run_scenario, run_wutong, write_files

FAULTY_NODE = 3
MAX_DISK_REQUEST_AGE_SECONDS = 2


def run_restarts(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        4, settings={f"{FAULTY_NODE}:additional_disk_paths": [disk.path]}
    )
    mount = cluster.mounts[FAULTY_NODE]

    def restart_node():
        config_path = cluster.get_config_path(FAULTY_NODE)
        result = run_wutong("node", "restart", "--config", config_path, check=False, timeout=90)
        print_step(f"the restart exited with {result.returncode}: {result.stderr}")
        return result

    def has_disk_stalled():
        write_files(mount, "frame", 8, MIB)
        return any(item["code"] == "DISK_STALLED" for item in cluster.get_status()["warnings"])

    descriptor = os.open(mount / "render", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    os.fsync(descriptor)
    if not environment.is_control:
        disk.send_command("hang", 1)
        assert poll_until(has_disk_stalled, 60)
        time.sleep(MAX_DISK_REQUEST_AGE_SECONDS)
        if disk.path not in (message := restart_node().stderr):
            return False, f"a refusal that names {disk.path}", repr(message)
        disk.remove_faults()
    cluster.wait_for_health()
    assert restart_node().returncode == 0
    os.write(descriptor, b" second")
    os.close(descriptor)
    contents = (cluster.mounts[0] / "render").read_bytes()
    return contents == b"first second", "both writes", repr(contents)


run_scenario(run_restarts)
