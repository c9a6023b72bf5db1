#!/usr/bin/python3
"""Each mount namespace keeps its `ro` flag, and bind mounts at other paths stay dead
(docs/deployment.md, "Stopped nodes"). All namespaces here belong to root, and mounts propagate as
under systemd. Trigger: an orderly restart of the node. Control: none.

rbind:      the mount's parent is bound elsewhere, as by `docker run -v /mnt:/data:ro,rslave`.
chroot:     the namespace's first process has called chroot; its child has not.
no_process: only a descriptor keeps the namespace, as `unshare --mount=FILE` does.
bind:       `mount --bind -o ro /farm /export` on the host, or `BindReadOnlyPaths=/farm:/export`.
            This one needs scripts/run-on-debian-kernel.sh.
"""

import os
import subprocess
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, wait_until
from names_support import enter_mount_namespace

MAKE_READ_ONLY = "mount -o remount,bind,ro"
WAIT = "echo $$; read -r line"


def run_script(script):
    return subprocess.run(["sh", "-ec", script], capture_output=True, timeout=60).returncode


def check_views(cluster):
    directory = cluster.directory.parent
    enter_mount_namespace()
    assert run_script(f"mount --make-shared --bind {directory} {directory}") == 0
    cluster.start()
    mount = cluster.mounts[2]
    data, export = directory / "data", directory / "export"
    assert run_script(f"mkdir {data} {export}; mount --bind -o ro {mount} {export}") == 0
    processes = []

    def start_sandbox(script):
        processes.append(subprocess.Popen(
            ["unshare", "--mount", "--propagation", "slave", "sh", "-ec", script],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        return Path(f"/proc/{int(processes[-1].stdout.readline())}")

    container = start_sandbox(
        f"mount --rbind {mount.parent} {data}; {MAKE_READ_ONLY} {data / mount.name}; {WAIT}")
    child = start_sandbox(
        f"{MAKE_READ_ONLY} {mount}; exec perl -le "
        f"'$| = 1; if ($pid = fork) {{ chroot q({data}); print $pid }} <STDIN>'")
    descriptor = os.open(start_sandbox(f"{MAKE_READ_ONLY} {mount}; {WAIT}") / "ns/mnt", os.O_RDONLY)
    processes[-1].communicate(b"\n")
    scripts = {
        "rbind": f"touch {container}/root{data / mount.name}/new",
        "chroot": f"touch {child}/root{mount}/new",
        "no_process": f"nsenter --mount=/proc/{os.getpid()}/fd/{descriptor} touch {mount}/new",
        "bind": f"touch {export}/new"}
    assert all(map(run_script, scripts.values()))
    if not IS_CONTROL:
        cluster.stop_node(2)
        cluster.start_node(2)
        wait_until(lambda: cluster.is_node_ready(2))
    names = [name for name, script in scripts.items() if run_script(script) == 0]
    return Verdict(not names, "no writable view", names)


run_case(check_views, starts_cluster=False)
