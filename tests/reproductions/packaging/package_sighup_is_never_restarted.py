#!/usr/bin/python3
"""Wutong.service restarts the node 1 s after each crash.

Trigger: the node gets SIGHUP, which most daemons take as a request to reload their
configuration. A node that ignores the signal is accepted.
Control: the node gets SIGKILL.
"""

import search_path  # noqa: F401
from package_machines import IS_CONTROL, run_case


def check_restart(farm):
    machines = farm.add_machines(3, farm.build_new_package())
    farm.create_cluster(machines)
    state = (
        machines[2]
        .run_script(
            'kill -s "$signal_name" "$(systemctl show -P MainPID wutong)"\n'
            "sleep 15\nsystemctl is-active wutong",
            check=False,
            signal_name="KILL" if IS_CONTROL else "HUP",
        )
        .strip()
    )
    print(
        machines[2].run_script(
            "systemctl status wutong --lines 0; timeout 10 ls /shots", check=False
        )
    )
    return state == "active", "an active wutong.service 15 s after the signal", state


run_case(check_restart)
