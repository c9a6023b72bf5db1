#!/usr/bin/python3
"""ATM-8, VIS-2: once a stalled caller is killed, its call has taken effect or never will.

Trigger: the other nodes pause for 0.6 s, so a symlink waits for its log record. Its caller is
killed and reaped. The same node then removes the name. --control lets the caller finish.
"""

import os
import signal
import time

import search_path  # noqa: F401
from storage_support import run_scenario

ROUND_COUNT = 6


def remove_if_present(path):
    try:
        path.unlink()
    except FileNotFoundError:
        pass


def kill_stalled_caller(environment):
    cluster = environment.start_cluster(3)
    survivor_count = 0
    for index in range(ROUND_COUNT):
        link = cluster.mounts[0] / f"shot{index}" / "latest"
        link.parent.mkdir()
        (link.parent / "frame").write_bytes(b"frame")
        time.sleep(2)
        assert not os.path.lexists(link)
        peer_pids = [cluster.get_pid(1), cluster.get_pid(2)]
        for pid in peer_pids:
            os.kill(pid, signal.SIGSTOP)
        command = ["sh", "-c", 'sleep 0.6; kill -CONT "$@"', "sh", *map(str, peer_pids)]
        resumer = os.posix_spawnp("sh", command, os.environ)
        caller = os.posix_spawnp("ln", ["ln", "-sT", "frame", link], os.environ)
        time.sleep(0.1)
        if not environment.is_control:
            os.kill(caller, signal.SIGKILL)
        os.waitpid(caller, 0)
        remove_if_present(link)
        os.waitpid(resumer, 0)
        time.sleep(1.5)
        survivor_count += os.path.lexists(cluster.mounts[1] / f"shot{index}" / "latest")
    return (
        survivor_count == 0,
        "no link after its creator has exited and unlink has returned",
        f"{survivor_count} of {ROUND_COUNT} links",
    )


run_scenario(kill_stalled_caller, timeout=60)
