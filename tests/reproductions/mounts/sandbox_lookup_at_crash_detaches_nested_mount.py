#!/usr/bin/python3
"""A lookup that fails at the node's exit detaches a nested mount, and the restart cannot see it.

A sandbox has a read-only bind mount of a file onto itself, as from `ReadOnlyPaths=/farm/show/x`.
With --directory, `x` is a directory, and a peer keeps calling chown on it.
Trigger: other processes call stat(2) on that path while the node is killed (with --stop, while it
stops). With --control, they end before the restart. Up to four restarts are tried.
"""

import subprocess
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_until
from names_support import enter_mount_namespace

IS_DIRECTORY = "--directory" in sys.argv


def run_script(script):
    return subprocess.run(["sh", "-ec", script], capture_output=True, text=True, timeout=60)


def check_sandbox(cluster):
    directory = cluster.directory.parent
    enter_mount_namespace()
    run_script(f"mount --make-shared --bind {directory} {directory}").check_returncode()
    cluster.start()
    peer_path, _, path = (mount / "show/x" for mount in cluster.mounts)
    file_path = path / "asset" if IS_DIRECTORY else path
    file_path.parent.mkdir(parents=True)
    file_path.write_text("asset")
    sandbox = subprocess.Popen(
        ["unshare", "--mount", "--propagation", "slave", "sh", "-ec",
         f"mount --bind -o ro {path} {path}; echo; read -r line"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert sandbox.stdout.readline()
    overwrite = f"nsenter --target {sandbox.pid} --mount sh -c 'printf overwritten > {file_path}'"
    assert "Read-only" in run_script(overwrite).stderr
    for restart_count in range(1, 5):
        programs = [Program() for _ in range(3)]
        for program in programs[:2]:
            program.send_source(f"while True: os.path.exists('{path}')")
        if IS_DIRECTORY:
            programs[2].send_source(f"while True: os.chown('{peer_path}', 0, 0)")
        time.sleep(1)
        for program in programs if IS_CONTROL else []:
            program.kill_process()
        cluster.stop_node(2) if "--stop" in sys.argv else cluster.kill_nodes(2)
        for program in programs:
            program.kill_process()
        cluster.start_node(2)
        wait_until(lambda: cluster.is_node_ready(2))
        error = run_script(overwrite).stderr
        print(f"restart {restart_count}: {error.strip() or 'the write succeeded'}", flush=True)
        if not error:
            break
    contents = (peer_path / "asset" if IS_DIRECTORY else peer_path).read_text()
    return Verdict(contents == "asset", "'asset' on a peer", repr(contents))


run_case(check_sandbox, starts_cluster=False)
