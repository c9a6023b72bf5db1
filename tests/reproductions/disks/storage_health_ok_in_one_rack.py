#!/usr/bin/python3
"""After failure_domain is set, replicas move apart, or status says why not.

Trigger: four nodes are 60% full. The operator sets failure_domain, as docs/disks.md says: three
machines are in one rack, and one in another.
--control fills the cluster to 20%.
"""

import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    get_file_info,
    list_replica_nodes,
    poll_until,
    print_step,
    run_scenario,
    write_files,
)

RACKS = {3: "rack1", 4: "rack1", 5: "rack1", 6: "rack2"}


def run_change(environment):
    cluster = environment.start_cluster(7, settings=DISKLESS_CONTROLLERS)
    names = [
        name
        for index in RACKS
        for name in write_files(
            cluster.mounts[index], f"frame{index}-", 23 if environment.is_control else 70, MIB
        )
    ]
    for index, rack in RACKS.items():
        cluster.stop_node(index)
        cluster.start(f"{index}:failure_domain={rack}")
    poll_until(cluster.is_settled, 45)
    time.sleep(5)
    print_step(cluster.describe_status())

    def count_racks(group):
        return len(
            {
                RACKS[index]
                for index, replica in zip(list_replica_nodes(group), group["replicas"])
                if replica["state"] == "complete"
            }
        )

    exposed_names = [
        name
        for name in names
        if 1 in map(count_racks, get_file_info(cluster.mounts[0] / name)["data_groups"])
    ]
    status = cluster.get_status()
    codes = {warning["code"] for warning in status["warnings"]} - {"DISK_NEARLY_FULL"}
    return (
        not exposed_names or status["health"] != "ok" or bool(codes),
        "copies in two racks, or a warning",
        f"{len(exposed_names)} of {len(names)} files in one rack, health {status['health']}, "
        f"warnings other than DISK_NEARLY_FULL: {sorted(codes)}",
    )


run_scenario(run_change)
