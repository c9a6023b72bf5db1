#!/usr/bin/python3
"""Accept-loss lists each file that lost data, and no open reads older contents.

Trigger: node 3 rewrites and closes files that node 0 has created, and publishes new ones. It and
the other replica of its log are then lost. After accept-loss, files that it has not listed are
absent or have their previous contents.
Control: the logs are written home, by fsck, before the nodes are lost.
"""

import collections
import random
import re

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Verdict,
    crash_nodes,
    get_path_info,
    list_replica_indexes,
    run_case,
    run_wutong,
    wait_for_fence,
)


def list_node_indexes(path):
    info = get_path_info(path)
    return [
        set(list_replica_indexes(group))
        for group in [info["inode_group"], *info.get("data_groups", [])]
    ]


def is_listed(name, listed_names):
    return any(
        name == listed or (listed[-1:] in ("/", "") and name.startswith(listed))
        for listed in listed_names
    )


def read_contents(path):
    """Returns None if the read fails with an error that reports the damage."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return "ENOENT"
    except OSError:
        return None


def check_listing(cluster):
    mount = cluster.mounts[0]
    names = [f"shot{number % 10}/frame{number}" for number in range(200)]
    for name in names:
        (mount / name).parent.mkdir(exist_ok=True)
        (mount / name).write_bytes(b"old")
    for writer_index in range(3, cluster.node_count):
        # The first data of a small file is in the group of the log's records.
        probe_path = cluster.mounts[writer_index] / "shot0" / f"probe{writer_index}"
        probe_path.write_bytes(bytes(20_000))
        lost_indexes = list_node_indexes(probe_path)[-1]
        if all(lost_indexes not in list_node_indexes(path) for path in (mount, mount / "shot5")):
            break
    cluster.check_file_system()
    names = [name for old_name in names for name in (old_name, f"{old_name}.new")]
    for name in random.sample(names, len(names)):
        (cluster.mounts[writer_index] / name).write_bytes(b"new")
    if IS_CONTROL:
        cluster.check_file_system()
    crash_nodes(cluster, *lost_indexes)
    for index in lost_indexes:
        wait_for_fence(cluster, index)
    output = run_wutong("accept-loss", mount, "--delete-affected-files").stdout
    print(*output.splitlines()[:3], output.splitlines()[-1], sep="\n")
    listed_names = re.findall(r'^[a-z ]+: "/(.*)"$', output, re.MULTILINE)
    states = collections.Counter(
        read_contents(cluster.mounts[1] / name)
        for name in names
        if not is_listed(name, listed_names)
    )
    # The name of a new file may exist only in the lost log, so no command can list it.
    wrong_count = states[b"old"] + states[b""]
    return Verdict(
        wrong_count == 0,
        "no unlisted file with contents other than the closed ones",
        f"{wrong_count}; unlisted files by contents: {dict(states)}",
    )


run_case(check_listing, 8, "256M", DISKLESS_CONTROLLERS)
