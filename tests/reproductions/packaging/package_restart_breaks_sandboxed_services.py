#!/usr/bin/python3
"""The next start of the node replaces the dead mount.

Trigger: a service with ProtectSystem=strict and ReadWritePaths=/shots/output runs while the node
crashes and systemd restarts it. The service then opens a file outside /shots/output by its
absolute path.
Control: the service has ReadWritePaths=/shots, which needs no nested bind mount. The script also
prints whether a service with ReadOnlyPaths=/shots can write after the restart.
"""

import search_path  # noqa: F401
from package_machines import IS_CONTROL, run_case

START_SERVICES = """
mkdir /shots/output
echo scene > /shots/scene
systemd-run --unit worker --service-type exec -p ProtectSystem=strict -p ReadWritePaths=$path \\
  sleep infinity
systemd-run --unit reader --service-type exec -p ReadOnlyPaths=/shots sleep infinity
"""
CRASH_NODE = """
kill -KILL "$(systemctl show -P MainPID wutong)"
sleep 3
until wutong node wait --timeout 60; do sleep 1; done
cat /shots/scene
"""


def check_restart(farm):
    machines = farm.add_machines(3, farm.build_new_package())
    farm.create_cluster(machines)
    machine = machines[2]

    def run_in_service(unit, command):
        return machine.run_script(
            f"nsenter --mount --target $(systemctl show -P MainPID {unit}) timeout 20 {command}",
            check=False,
        ).strip()

    machine.run_script(START_SERVICES, path="/shots" if IS_CONTROL else "/shots/output")
    assert run_in_service("worker", "cat /shots/scene") == "scene"
    print(
        "read-only service before:",
        run_in_service("reader", "touch /shots/new") or "created a file",
    )
    machine.run_script(CRASH_NODE)
    print(
        "read-only service after:", run_in_service("reader", "touch /shots/new") or "created a file"
    )
    output = run_in_service("worker", "cat /shots/scene")
    return output == "scene", "'scene' in the service after the restart", repr(output)


run_case(check_restart)
