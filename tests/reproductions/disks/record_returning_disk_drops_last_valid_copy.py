#!/usr/bin/python3
"""OPS-22, FEN-12: `node remove` refuses while a disk has an only copy, or its return loses none.

Trigger: one disk has corrupt pages, and another node is down beyond backfill_delay_seconds.
`status` shows DISK_DAMAGED, and `fsck` says that the absent disk may have the blocks. The node is
removed, and later brought back with `node rekey`. --control omits `node remove`.
"""

import time

import search_path  # noqa: F401
from storage_support import (
    DATA_OFFSET,
    DISKLESS_CONTROLLERS,
    KIB,
    PAGE_SIZE,
    call_in_new_thread,
    list_read_failures,
    make_contents,
    overwrite_pages,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

DAMAGED_NODE, STOPPED_NODE = 3, 4


def run_removal(environment):
    cluster = environment.start_cluster(
        7, settings={**DISKLESS_CONTROLLERS, "backfill_delay_seconds": 3}
    )

    def run_command(index, *arguments, **options):
        return run_wutong(*arguments, "--config", cluster.get_config_path(index), **options)

    for index in range(STOPPED_NODE, 7):
        write_files(cluster.mounts[index], f"cache{index}.", 64, 600 * KIB)
    sizes = write_files(cluster.mounts[DAMAGED_NODE], "frame", 64, 600 * KIB)
    time.sleep(8)  # The stores checkpoint their journals.
    disk_path = cluster.get_disk_path(DAMAGED_NODE)
    image = disk_path.read_bytes()
    for name in list(sizes)[::2]:
        overwrite_pages(disk_path, image.index(make_contents(name, PAGE_SIZE), DATA_OFFSET))

    cluster.stop_node(STOPPED_NODE)
    wait_until(lambda: cluster.is_settled() and "DISK_DAMAGED" in cluster.describe_status())
    findings = run_command(0, "fsck", "--data", check=False).stdout
    print_step(cluster.describe_status(), f"{findings.count('unreadable_block')} unreadable_block")
    if not environment.is_control:
        removal = run_command(0, "node", "remove", f"node{STOPPED_NODE}", check=False)
        print_step(f"node remove exits with {removal.returncode}", removal.stderr)
    run_command(STOPPED_NODE, "node", "rekey", input=run_command(0, "token").stdout)
    cluster.start_node(STOPPED_NODE)
    time.sleep(25)  # Placeholders are retried every 10 s.
    print_step(cluster.describe_status())
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[1], sizes)
    return (
        not failures,
        f"{len(sizes)} intact files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(run_removal)
