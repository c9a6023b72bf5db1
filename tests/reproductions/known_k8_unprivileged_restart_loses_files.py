#!/usr/bin/python3
"""No program writes to the local directory while its node restarts.

Trigger: a cluster runs as an ordinary user, on a machine of tests/namespace_machine.py whose
/dev/fuse has Debian's usual mode 0666. A program publishes files while one node is stopped and
started.
Control: the cluster runs as root.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, local_cluster, run_case

from namespace_machine import Machine
from network_namespace import Switch

PREPARE_MACHINE = """
mknod -m 666 /run/fuse c 10 229
mount --bind /run/fuse /dev/fuse
chown "$user_id" /srv
setpriv --reuid "$user_id" --regid "$user_id" --clear-groups bash -ec "$workload"
"""
PUBLISH_FILES = """
./wutong local up cluster --nodes 3 --disk-size 128M --set disk_prewrite_size=0
(
  for ((number = 0; ; ++number)); do
    if echo frame > "cluster/mnt/2/$number"; then echo "$number" >> acknowledged; fi
  done
) &> /dev/null &
for _ in 1 2 3; do
  sleep 0.5
  ./wutong node stop --config cluster/node/2/wutong.toml
  ./wutong local start cluster 2
done
kill $!
./wutong local down cluster
ls cluster/mnt/2 > local_names
"""


def check_files(cluster):
    machine = Machine(cluster.directory.parent, Switch(), 1)
    subprocess.run(["strip", "-o", machine.get_path("wutong"), local_cluster.WUTONG], check=True)
    try:
        machine.power_on()
        machine.run_script(
            PREPARE_MACHINE,
            timeout=150,
            workload=PUBLISH_FILES,
            user_id="0" if IS_CONTROL else "65534",
        )
    finally:
        machine.power_off()
    acknowledged, local_names = (
        set(machine.get_path(name).read_text().split()) for name in ("acknowledged", "local_names")
    )
    return Verdict(
        not acknowledged & local_names,
        "no file in the local directory",
        f"{len(acknowledged & local_names)} of {len(acknowledged)}",
    )


run_case(check_files, starts_cluster=False)
