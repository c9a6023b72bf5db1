#!/usr/bin/python3
"""A corrupt copy is replaced from the other copy, and costs no file.

Trigger: a file is closed while a node reboots, so it is on the remaining replica and a substitute.
One page of the first copy is corrupt. The node returns. No disk is lost.
--control leaves out the reboot, and corrupts one copy in the same way.
"""

import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    call_in_new_thread,
    find_offsets,
    get_file_info,
    list_read_failures,
    list_replica_nodes,
    make_contents,
    overwrite_pages,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

REBOOTED_NODE = 3


def run_reboot(environment):
    cluster = environment.start_cluster(6, settings=DISKLESS_CONTROLLERS)
    mount = cluster.mounts[0]
    # An inode holds up to 8 KiB of data, so a rewrite stays in the group of the inode.
    size = 6000
    names = write_files(mount, "scene", 200, 10)
    name = next(
        name
        for name in names
        if REBOOTED_NODE in list_replica_nodes(get_file_info(mount / name)["inode_group"])
    )
    replicas = list_replica_nodes(get_file_info(mount / name)["inode_group"])
    (partner,) = set(replicas) - {REBOOTED_NODE}
    if not environment.is_control:
        cluster.stop_node(REBOOTED_NODE)
    contents = make_contents(name, size)
    (mount / name).write_bytes(contents)
    time.sleep(8)  # The stores checkpoint their journals.
    offsets = {
        index: find_offsets(cluster.get_disk_path(index), contents[1000:1064])
        for index in (3, 4, 5)
    }
    print_step("offsets of the contents by node:", offsets)
    assert offsets[partner] and sum(map(bool, offsets.values())) >= 2
    for offset in offsets[partner]:
        overwrite_pages(cluster.get_disk_path(partner), offset)

    cluster.start()
    wait_until(cluster.is_settled)
    print_step(cluster.describe_status())
    cluster.stop()  # Drops the caches.
    cluster.start()
    failures = call_in_new_thread(30, list_read_failures, cluster.mounts[1], {name: size})
    print_step(run_wutong("fsck", "--data", mount, check=False, timeout=60).stdout.strip())
    return not failures, "the closed contents from the intact copy", failures or "those contents"


run_scenario(run_reboot)
