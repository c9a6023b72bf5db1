#!/usr/bin/python3
"""When close returns, the file is on the disks of two machines.

Trigger: the runbook 'Replace a working disk' moves groups between two disks of one node. Meanwhile
the machine with the other replica of an open file is lost, and the file is closed.
--control leaves out the drain.
"""

import subprocess
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    make_contents,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

WRITER, LOST_NODE, OTHER_NODE = 3, 4, 5
FRAME_SIZE = 2 * MIB


def run_close(environment):
    new_disk = environment.create_faulty_disk(512 * MIB)
    cluster = environment.start_cluster(6, "512M", DISKLESS_CONTROLLERS)
    mount, config = cluster.mounts[WRITER], cluster.get_config_path(WRITER)
    write_files(mount, "asset", 250, MIB)
    # The copy of a group takes hours on a real disk. A slow disk makes it last for this script.
    new_disk.send_command("delay", 0, 100_000, 100_000)
    if not environment.is_control:
        run_wutong("disk", "add", new_disk.path, "--config", config)
        run_wutong("disk", "drain", cluster.get_disk_path(WRITER), "--config", config)
    time.sleep(1)
    # Separate processes hold the descriptors, because each fork of this one would flush them.
    names = [f"frame{index}" for index in range(16)]
    writers = [
        subprocess.Popen(
            ["dd", f"of={mount / name}", "bs=1M", "iflag=fullblock", "status=none"],
            stdin=subprocess.PIPE,
        )
        for name in names
    ]
    for name, writer in zip(names, writers):
        writer.stdin.write(make_contents(name, FRAME_SIZE))
        writer.stdin.flush()
    time.sleep(10)  # The node stores buffered writes within 5 s.
    # The kernel's periodic write-back can have the same effect at any time.
    subprocess.run(["sync", "--file-system", mount], check=True, timeout=60)
    print_step(cluster.describe_status())
    cluster.erase_nodes(LOST_NODE)
    wait_until(lambda: cluster.get_node(LOST_NODE)["state"] == "down")
    time.sleep(2)
    for writer in writers:
        writer.stdin.close()
    assert [writer.wait(90) for writer in writers] == [0] * len(writers)
    image = cluster.get_disk_path(OTHER_NODE).read_bytes()
    missing_names = [name for name in names if make_contents(name, FRAME_SIZE)[-64:] not in image]
    print_step(cluster.describe_status())
    return (
        not missing_names,
        "each closed file on both live machines",
        f"{len(missing_names)} of {len(names)} only on node {WRITER}",
    )


run_scenario(run_close)
