#!/usr/bin/python3
"""With the manual's fstab entry, Wutong is mounted "like any network file system", and the node
stops after the users of remote file systems.

Trigger: a service has RequiresMountsFor=/shots, which WorkingDirectory=/shots also implies. It
reads a file when it starts, and needs 2 s to save its frame when it stops. The machine reboots,
and its network is online after 3 s.
Control: the service also has After=remote-fs.target. With --old, the trigger runs on release
0.1.0.
"""

import sys

import search_path  # noqa: F401
from package_machines import IS_CONTROL, WORKSTATION_OPTIONS, run_case

CONFIGURE_MACHINE = """
wutong join $options <<< "$token"
systemctl start wutong
echo '/etc/wutong/wutong.toml /shots wutong _netdev 0 0' >> /etc/fstab
mkdir -p /shots
cat > /etc/systemd/system/wait-online.service <<END
[Unit]
Before=network-online.target
[Service]
Type=oneshot
ExecStart=sleep 3
[Install]
WantedBy=network-online.target
END
cat > /etc/systemd/system/render.service <<END
[Unit]
RequiresMountsFor=/shots
After=$ordered_after
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=-sh -c 'cat /shots/scene > /srv/start-output 2>&1'
ExecStop=sh -c 'sleep 2; (cp /etc/hostname /shots/frame && echo saved) > /srv/stop-output 2>&1'
[Install]
WantedBy=multi-user.target
END
systemctl enable render wait-online
"""


def check_ordering(farm):
    package_path = farm.build_old_package() if "--old" in sys.argv else farm.build_new_package()
    *servers, machine = farm.add_machines(4, package_path)
    token = farm.create_cluster(servers)
    servers[0].run_script("echo scene > /shots/scene")
    machine.run_script(
        CONFIGURE_MACHINE,
        token=token,
        options=WORKSTATION_OPTIONS,
        ordered_after="remote-fs.target" if IS_CONTROL else "",
    )
    machine.shut_down()
    machine.power_on()
    machine.wait_for_boot()
    print(
        machine.run_script(
            "wutong node wait --timeout 60; systemctl show shots.mount -p Before -p After"
        )
    )
    machine.shut_down()
    outputs = [
        (machine.directory / f"srv/{name}-output").read_text().strip() for name in ("start", "stop")
    ]
    return outputs == ["scene", "saved"], "['scene', 'saved'] at boot and shutdown", outputs


run_case(check_ordering)
