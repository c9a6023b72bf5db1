#!/usr/bin/python3
"""After a power loss, the cluster starts by itself. wutong.service states that "the address or the
disk can appear late at boot".

Trigger: three packaged machines with a block device in /dev/disk/by-id lose power. At the next
boot, the link to each device appears 5 s after systemd starts, as behind a slow disk controller.
Control: the links exist before wutong.service starts. With --old, the trigger runs on release
0.1.0.
"""

import os
import subprocess
import sys

import search_path  # noqa: F401
from package_machines import IS_CONTROL, run_case, run_in_parallel

INSTALL_DEVICE_UNIT = """
cat > /etc/systemd/system/disk-probe.service <<END
[Unit]
Before=$ordered_before
[Service]
Type=oneshot
ExecStart=sh -c '[ ! -e /srv/is-slow ] || sleep 5'
ExecStart=mkdir -p /dev/disk/by-id
ExecStart=mknod /dev/sdb b $device_number
ExecStart=ln -s ../../sdb /dev/disk/by-id/data
[Install]
WantedBy=multi-user.target
END
systemctl enable --now disk-probe
touch is-slow
"""


def attach_loop_device(machine):
    """The device is detached when this process and the node have closed it."""
    path = machine.directory / "disk"
    with path.open("wb") as disk:
        disk.truncate(256 << 20)
    device_path = subprocess.check_output(
        ["/sbin/losetup", "--find", "--show", path], text=True
    ).strip()
    device = os.fstat(os.open(device_path, os.O_RDONLY)).st_rdev
    subprocess.run(["/sbin/losetup", "--detach", device_path], check=True)
    machine.run_script(
        INSTALL_DEVICE_UNIT,
        device_number=f"{os.major(device)} {os.minor(device)}",
        ordered_before="wutong.service" if IS_CONTROL else "",
    )


def check_boot(farm):
    package_path = farm.build_old_package() if "--old" in sys.argv else farm.build_new_package()
    machines = farm.add_machines(3, package_path)
    for machine in machines:
        attach_loop_device(machine)
    farm.create_cluster(machines, "--disk /dev/disk/by-id/data --mount /shots")
    machines[0].run_script("echo frame > /shots/frame")
    run_in_parallel(lambda machine: machine.power_off(), machines)
    for machine in machines:
        machine.power_on()
    for machine in machines:
        machine.run_script("until [ -b /dev/disk/by-id/data ]; do sleep 0.2; done")
    contents = (
        machines[0]
        .run_script(
            "timeout -s KILL 60 sh -c 'until cat /shots/frame; do sleep 1; done' 2> "
            "/dev/null | cat",
            check=False,
        )
        .strip()
    )
    print(
        machines[0].run_script(
            "wutong status; wutong disk list; wutong doctor | grep -v '^ok'\n"
            "journalctl -u wutong -o cat | grep -m 2 by-id",
            check=False,
        )
    )
    is_readable = contents == "frame"
    return (
        is_readable,
        "the file to be readable within 60 s after the disks appeared",
        "its contents" if is_readable else "a stalled read",
    )


run_case(check_boot)
