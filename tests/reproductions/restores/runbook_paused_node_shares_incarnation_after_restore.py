#!/usr/bin/python3
"""A workstation that is paused during a restore resumes with another node's incarnation.

Trigger: every server is restored from one consistent backup, and `map` is deleted on the two
workstations, as docs/membership.md says. One of them is paused meanwhile. The restored cluster
issues its incarnation number again, so the controller renews its expired lease, and it answers
from its old caches. The control restarts the servers without the restore.
"""

import signal
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_in_parallel,
    run_scenario,
    run_while_stopped,
)


def start_and_wait(machine: Machine) -> None:
    machine.start_node()
    machine.wait_for_health()


def restore_cluster(root_directory: Path) -> str:
    settings = {3: ["has_disk=false"], 4: ["has_disk=false"]}
    machines = create_cluster(
        root_directory, 5, "stop_timeout_seconds=2", machine_settings=settings
    )
    servers, paused, other = machines[:3], machines[3], machines[4]
    run_in_parallel(Machine.stop_node, [paused, other])
    run_while_stopped(servers, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    start_and_wait(paused)
    assert call_with_timeout(lambda: (paused.mount / "scene").write_text("old"), 20) == 3
    assert call_with_timeout((paused.mount / "scene").read_text, 20) == "old"
    paused.signal_node(signal.SIGSTOP)
    paused_epoch = servers[0].get_status()["epoch"]

    maps = f"{paused.directory}/lib/map/* {other.directory}/lib/map/*"
    restore = f"rm -r etc lib disks && mv backup/* . && rm -f {maps}"
    run_while_stopped(servers, "true" if IS_CONTROL else restore)
    start_and_wait(other)
    while servers[0].get_status()["epoch"] <= paused_epoch:  # A reboot advances the epoch.
        servers[2].stop_node()
        start_and_wait(servers[2])
    assert call_with_timeout(lambda: (other.mount / "scene").write_text("new"), 20) == 3

    paused.signal_node(signal.SIGCONT)
    paused.restart_if_node_exits(15)
    scene = call_with_timeout((paused.mount / "scene").read_text, 20)
    message = f"expected the closed contents 'new', got {scene!r}, {servers[0].describe_status()}"
    if scene != "new":
        raise PromiseBroken(message)
    return message


run_scenario(restore_cluster)
