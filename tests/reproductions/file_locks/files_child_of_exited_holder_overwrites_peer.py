#!/usr/bin/python3
"""After a fence, a worker that inherited a flock overwrites a peer's data once its parent exits.

Trigger: a script on node 1 takes a flock and starts a worker. The node is paused and fenced, and
node 0 updates the list under the lock. The script's next write gets EIO, so "set -e" ends it.
The worker then publishes its old list. With --control, the script ignores the error and waits.
"""

import signal
import subprocess

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case

JOB = """
exec 9>>lock
flock 9
(list=$(cat list); echo locked
 until [ -e "$1" ]; do sleep 0.1; done; sleep 2
 echo "$list worker" >list.new && mv list.new list) &
until [ -e "$1" ]; do sleep 0.1; done
echo running >status
wait
"""


def fence_lock_holder(cluster):
    peer, local, observer = cluster.mounts
    (peer / "list").write_text("first\n")
    resume_marker = cluster.directory / "resumed"
    job = subprocess.Popen(
        ["bash", "+e" if IS_CONTROL else "-e", "-c", JOB, "job", resume_marker],
        cwd=local,
        stdout=subprocess.PIPE,
    )
    assert job.stdout.readline() == b"locked\n"
    cluster.signal_node(1, signal.SIGSTOP)
    subprocess.run(["flock", "lock", "-c", "echo peer >>list"], cwd=peer, check=True, timeout=30)
    cluster.signal_node(1, signal.SIGCONT)
    assert "peer" in (local / "list").read_text()
    resume_marker.touch()
    job.stdout.read()
    entries = (observer / "list").read_text().split()
    return "peer" not in entries, f"expected the peer's entry in the list, got {entries}"


run_case(fence_lock_holder, 3, timeout=60)
