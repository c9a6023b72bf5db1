#!/usr/bin/python3
"""After a restore, a workstation's open descriptors write into no other file.

Trigger: every server is restored from one consistent snapshot of the running cluster, and the
workstation's `map` is deleted, as docs/membership.md says. No epoch followed the snapshot. The
workstation is paused until the restored cluster has passed its tick, and has files open that it
created after the snapshot. --control kills and starts the servers without the restore.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def list_process_tree(pid: int) -> list[int]:
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            children += map(int, path.read_text().split())
    return [pid, *(member for child in children for member in list_process_tree(child))]


def run_on_servers(servers: list[Machine], command: str) -> None:
    run_in_parallel(
        lambda server: subprocess.run(command, shell=True, check=True, cwd=server.directory),
        servers,
    )


def append_line(descriptor: int) -> None:
    os.write(descriptor, b"log line\n")
    os.fsync(descriptor)


def restore_cluster(root_directory: Path, snapshot_age: float = 0) -> str:
    machines = create_cluster(
        root_directory, 4, "stop_timeout_seconds=2", machine_settings={3: ["has_disk=false"]}
    )
    servers, workstation = machines[:3], machines[3]
    time.sleep(5)
    pids = [pid for server in servers for pid in list_process_tree(server.get_process_id())]
    epoch = servers[0].get_status()["epoch"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.1)
    run_on_servers(servers, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    time.sleep(snapshot_age)
    descriptors = [
        os.open(workstation.mount / name, os.O_WRONLY | os.O_APPEND)
        for name in write_files(machines, "logs", 40, KIB)
    ]
    assert servers[0].get_status()["epoch"] == epoch, "an epoch has followed the snapshot"

    # A child process would otherwise wait for the paused node when it closes the descriptors.
    resume_reader, resume_writer = os.pipe()
    if (writer_pid := os.fork()) == 0:
        os.close(resume_writer)
        os.read(resume_reader, 1)
        for descriptor in descriptors:
            call_with_timeout(lambda: append_line(descriptor), 2)  # An error is correct too.
        os._exit(0)
    for descriptor in descriptors:
        os.close(descriptor)

    workstation.signal_node(signal.SIGSTOP)
    run_in_parallel(Machine.kill_node, servers)
    time.sleep(2)
    restore = f"rm -r etc lib disks && mv backup/* . && rm -f {workstation.directory}/lib/map/*"
    run_on_servers(servers, "true" if IS_CONTROL else restore)
    run_in_parallel(Machine.start_node, servers)
    run_in_parallel(Machine.wait_for_health, servers)
    frames = write_files(servers, "shot", 400, KIB)
    time.sleep(8 + snapshot_age)
    workstation.signal_node(signal.SIGCONT)
    workstation.restart_if_node_exits(5)
    workstation.wait_for_health()

    assert find_read_failure(servers[0], frames) is None, "frames are wrong before the appends"
    os.close(resume_writer)
    os.waitpid(writer_pid, 0)
    if failure := find_read_failure(servers[0], frames):
        raise PromiseBroken(
            f"expected 400 unchanged frames, got {failure}, and {servers[0].describe_status()}"
        )
    return "expected 400 unchanged frames, got all"


if __name__ == "__main__":
    run_scenario(restore_cluster)
