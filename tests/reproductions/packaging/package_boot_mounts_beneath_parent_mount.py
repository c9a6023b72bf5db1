#!/usr/bin/python3
"""From boot until the node mounts, calls on the mount point fail, and fstab works.

Trigger: fstab mounts /studio with _netdev (a bind mount stands in for NFS or iSCSI), and Wutong
at /studio/shots with the manual's entry. The machine reboots. A service that has After=remote-
fs.target and RequiresMountsFor=/studio/shots then writes a frame.
Control: wutong-mount-point.service is masked, as if it were not shipped. With --nofail, /studio
is a slow local disk with nofail, the node is configured with --mount, and wutong.service has
RequiresMountsFor=/studio.
"""

import sys

import search_path  # noqa: F401
from package_machines import IS_CONTROL, WORKSTATION_OPTIONS, run_case

CONFIGURE_FSTAB = """
echo '/srv/studio /studio none bind,_netdev 0 0' >> /etc/fstab
echo '/etc/wutong/wutong.toml /studio/shots wutong _netdev 0 0' >> /etc/fstab
mount /studio
wutong join $options <<< "$token"
systemctl start wutong
mount /studio/shots
"""
CONFIGURE_NOFAIL = """
printf '[Unit]\\nDefaultDependencies=no\\n[Service]
Type=oneshot\\nRemainAfterExit=yes\\nExecStart=sleep 5\\n' \\
  > /etc/systemd/system/slow-disk.service
echo '/srv/studio /studio none bind,nofail,x-systemd.requires=slow-disk.service 0 0' >> /etc/fstab
mkdir /etc/systemd/system/wutong.service.d
printf '[Unit]\\nRequiresMountsFor=/studio\\n' > /etc/systemd/system/wutong.service.d/parent.conf
systemctl daemon-reload
wutong join $options --mount /studio/shots <<< "$token"
systemctl start wutong
"""
INSTALL_RENDER_SERVICE = """
echo scene > /studio/shots/scene
cat > /etc/systemd/system/render.service <<END
[Unit]
After=remote-fs.target
RequiresMountsFor=/studio/shots
[Service]
Type=oneshot
ExecStart=dd if=/etc/hostname of=/studio/shots/frame conv=fsync
ExecStart=touch /srv/is-acknowledged
[Install]
WantedBy=multi-user.target
END
systemctl enable render
"""


def check_boot(farm):
    *servers, machine = farm.add_machines(4, farm.build_new_package())
    token = farm.create_cluster(servers)
    machine.run_script("mkdir -p /studio /srv/studio/shots")
    machine.run_script(
        CONFIGURE_NOFAIL if "--nofail" in sys.argv else CONFIGURE_FSTAB,
        token=token,
        options=WORKSTATION_OPTIONS,
    )
    machine.run_script(INSTALL_RENDER_SERVICE)
    if IS_CONTROL:
        machine.run_script("systemctl mask wutong-mount-point")
    servers[0].run_script("cat /shots/scene")
    machine.shut_down()
    machine.power_on()
    print("system state:", machine.wait_for_boot())
    print(
        machine.run_script(
            "sleep 5; wutong doctor; systemctl is-active wutong studio-shots.mount\n"
            "journalctl -u wutong -o cat | grep '^wutong:' | uniq -c",
            check=False,
        )
    )
    is_acknowledged = (machine.directory / "srv/is-acknowledged").exists()
    is_local = (machine.directory / "srv/studio/shots/frame").exists()
    is_stored = "frame" in servers[0].run_script("ls /shots")
    is_mounted = "scene" in machine.run_script("timeout 30 ls /studio/shots", check=False)
    return (
        is_mounted and (is_stored or not is_acknowledged),
        "the mount, and the frame in the cluster",
        f"{is_mounted=} {is_acknowledged=} {is_stored=} {is_local=}",
    )


run_case(check_boot)
