#!/usr/bin/python3
"""After a fence, a worker that inherited a flock and also opened the locked file overwrites a peer.

Trigger: a script on node 1 locks a list, starts a worker and exits. The worker reads the list
and keeps that second descriptor open. Node 1 is paused and fenced, and node 0 appends to the
list under the lock. The worker then renames its old copy over it. With --control, the worker
closes its second descriptor after the read.
"""

import signal
import subprocess

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case

JOB = f"""
exec 9>>list
flock 9
(exec 8<list; read -u 8 entries; {"exec 8<&-" if IS_CONTROL else ":"}
 echo locked
 until [ -e "$1" ]; do sleep 0.1; done
 echo "$entries worker" >list.new && mv list.new list) &
"""


def fence_lock_holder(cluster):
    peer, local, observer = cluster.mounts
    (peer / "list").write_text("first\n")
    resume_marker = cluster.directory / "resumed"
    job = subprocess.Popen(
        ["bash", "-c", JOB, "job", resume_marker], cwd=local, stdout=subprocess.PIPE
    )
    assert job.stdout.readline() == b"locked\n"
    job.wait()
    assert subprocess.run(["flock", "-n", "list", "true"], cwd=peer, timeout=30).returncode == 1
    cluster.signal_node(1, signal.SIGSTOP)
    subprocess.run(["flock", "list", "-c", "echo peer >>list"], cwd=peer, check=True, timeout=30)
    cluster.signal_node(1, signal.SIGCONT)
    assert "peer" in (local / "list").read_text()
    resume_marker.touch()
    job.stdout.read()
    entries = (observer / "list").read_text().split()
    return "peer" not in entries, f"expected the peer's entry in the list, got {entries}"


run_case(fence_lock_holder, 3, timeout=60)
