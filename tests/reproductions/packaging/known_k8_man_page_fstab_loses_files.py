#!/usr/bin/python3
"""No program writes to the local directory while its node stops or restarts.

Trigger: a workstation has the fstab line of the man page and the packaged unit, under a real
systemd (a user instance in the namespaces of tests/namespace_machine.py). A program publishes
files during `systemctl restart wutong` and a crash of the node.
Control: the fstab line has only _netdev, as in docs/deployment.md.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, local_cluster, run_case
from local_cluster import read_mount_table

from namespace_machine import Machine
from network_namespace import Switch

START_SYSTEMD = """
install -m 755 packaging/mount.wutong /usr/sbin
ln -sf /srv/wutong /usr/bin/wutong
wutong local up /srv/cluster --nodes 3 --disk-size 128M --set disk_prewrite_size=0
wutong token --config cluster/node/0/wutong.toml |
  wutong join --address 127.0.0.1 --set has_disk=false --set is_controller=false
mkdir -p /farm /run/units /run/user/0 /run/systemd/system
echo "$fstab_line" > /etc/fstab
/lib/systemd/system-generators/systemd-fstab-generator /run/units /run/units /run/units
cp packaging/wutong.service /lib/systemd/system/{remote-fs,remote-fs-pre,network-online}.target \\
  /run/units
printf '[Unit]\\nDescription=Empty target\\n' | tee /run/units/{basic,default}.target
cgroup=/run/cgroup/$cgroup_name
mkdir /run/cgroup
mount -t cgroup2 cgroup2 /run/cgroup
mkdir "$cgroup"
echo $$ > "$cgroup/cgroup.procs"
SYSTEMD_UNIT_PATH=/run/units unshare --cgroup sh -c \\
  'mount -t cgroup2 cgroup2 /sys/fs/cgroup && exec /lib/systemd/systemd --user' &> systemd.log &
for _ in $(seq 50); do /bin/systemctl --user is-system-running && break; sleep 0.2; done
/bin/systemctl --user start wutong.service
/bin/systemctl --user start farm.mount
mountpoint /farm
"""
PUBLISH_FILES = """
(
  for number in $(seq 100000); do
    if echo frame | dd of="/farm/$number" conv=fsync; then echo "$number" >> acknowledged; fi
    sleep 0.02
  done
) &> /dev/null &
sleep 1
/bin/systemctl --user restart wutong
sleep 4
kill -KILL "$(/bin/systemctl --user show --value --property MainPID wutong)"
sleep 8
kill $!
ls cluster/mnt/0 > stored
"""


def remove_cgroup(name):
    for fields in map(str.split, read_mount_table().splitlines()):
        if fields[2] == "cgroup2":
            for directory, _, _ in os.walk(Path(fields[1]) / name, topdown=False):
                os.rmdir(directory)


def check_files(cluster):
    man_page = Path("packaging/generate-man-page.sh").read_text().replace("\\-", "-")
    match = re.search(r"/etc/wutong/wutong.toml /farm wutong (\S+)", man_page)
    options = match[1] if match and not IS_CONTROL else "_netdev"
    directory = cluster.directory.parent
    machine = Machine(directory, Switch(), 1)
    shutil.copytree("packaging", machine.get_path("packaging"))
    subprocess.run(["strip", "-o", machine.get_path("wutong"), local_cluster.WUTONG], check=True)
    try:
        machine.power_on()
        variables = {
            "XDG_RUNTIME_DIR": "/run/user/0",
            "HOME": "/root",
            "cgroup_name": directory.name,
            "fstab_line": f"/etc/wutong/wutong.toml /farm wutong {options} 0 0",
        }
        machine.run_script(START_SYSTEMD, timeout=60, **variables)
        machine.run_script(PUBLISH_FILES, timeout=90, **variables)
    finally:
        machine.power_off()
        remove_cgroup(directory.name)
    acknowledged, stored = (
        set(machine.get_path(name).read_text().split()) for name in ("acknowledged", "stored")
    )
    return Verdict(
        acknowledged <= stored,
        f"all {len(acknowledged)} closed files in the cluster",
        f"{len(acknowledged - stored)} missing, with the options {options}",
    )


run_case(check_files, starts_cluster=False)
