#!/usr/bin/python3
"""Fsck reports a `lost_block` with the path, so that the operator can delete or restore the file.

Trigger: one data block of a closed file is corrupt on both replicas.
Control: no block is corrupt, and fsck must name no path.
"""

import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case, run_wutong
from package_disk_damage import damage_all_replicas, run_fsck


def check_fsck(cluster):
    mount, contents = cluster.mounts[0], os.urandom(MIB)
    (mount / "scene").write_bytes(contents)
    cluster.stop()
    cluster.start()  # Opening a disk moves its journal into the index.
    if not IS_CONTROL:
        damage_all_replicas(cluster, contents[500_000:500_064])
    _, findings = run_fsck(mount, "--data")
    print(f"fsck --data: {findings}")
    dry_run = run_wutong("accept-loss", mount, "--dry-run", check=False, timeout=60)
    print(f"accept-loss --dry-run: {(dry_run.stdout + dry_run.stderr).strip()}")
    expected_paths = [] if IS_CONTROL else ["/scene"]
    paths = sorted({finding["path"] for finding in findings if finding["path"]})
    return Verdict(
        paths == expected_paths,
        f"the paths {expected_paths}",
        f"{paths} in {len(findings)} findings",
    )


run_case(check_fsck, disk_size="128M")
