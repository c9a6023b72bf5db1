#!/usr/bin/python3
"""A node starts while udev probes its block device.

systemd-udevd holds a shared flock on a whole-disk device while it handles an event, and the close
of a writable descriptor causes such an event.

Trigger: another process holds a shared flock on the node's loop device for 0.5 s after its stop.
Control: it releases the lock before the start.
"""

import fcntl
import subprocess
import threading

import search_path  # noqa: F401
from storage_support import MIB, run_scenario, run_wutong


def restart_beside_probe(environment):
    disk = environment.create_faulty_disk(128 * MIB)
    cluster = environment.start_cluster(3, "128M", {"2:disk_path": disk.path})
    cluster.stop_node(2)
    device = open(disk.path, "rb")
    fcntl.flock(device, fcntl.LOCK_SH)
    timer = threading.Timer(0.5, device.close)
    timer.start()
    if environment.is_control:
        timer.join()
    result = run_wutong("node", "start", "--config", cluster.get_config_path(2), check=False,
                        stdin=subprocess.DEVNULL)
    timer.join()
    return (result.returncode == 0, "the node to start",
            f"exit code {result.returncode} {' '.join(result.stderr.split())[-120:]}")


run_scenario(restart_beside_probe)
