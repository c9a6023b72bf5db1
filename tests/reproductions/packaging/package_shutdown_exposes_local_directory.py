#!/usr/bin/python3
"""A file whose fsync and close have returned is in the cluster, because no program can write to the
local directory under the mount point of a stopped node.

Trigger: `systemctl poweroff` on a machine that was configured with --mount. A job saves its
partial frame when it gets SIGTERM. Its scheduler has the manual's After=remote-fs.target, and
KillMode=process, as Debian's cron.service does, so that signal arrives after systemd has
unmounted the dead mount.
Control: the scheduler has the default KillMode.
"""

import search_path  # noqa: F401
from package_machines import IS_CONTROL, run_case

START_JOB = """
cat > job <<'END'
save_frame() {
  mkdir -p /shots/010 && echo frame | dd of=/shots/010/frame conv=fsync &&
    touch /srv/is-acknowledged
  exit
}
trap save_frame TERM
touch /srv/is-started
while true; do sleep 0.1; done
END
mkdir /shots/010
systemd-run --unit scheduler -p After=remote-fs.target -p KillMode=$kill_mode \\
  bash -c 'bash /srv/job &> /dev/null & exec sleep infinity'
until [ -e is-started ]; do sleep 0.1; done
"""


def check_shutdown(farm):
    machines = farm.add_machines(3, farm.build_new_package())
    farm.create_cluster(machines)
    machine = machines[2]
    machine.run_script(START_JOB, kill_mode="control-group" if IS_CONTROL else "process")
    machine.shut_down()
    is_acknowledged = (machine.directory / "srv/is-acknowledged").exists()
    is_local = (machine.directory / "upper/shots/010/frame").exists()
    machine.power_on()
    machine.wait_for_boot()
    is_stored = "frame" in machine.run_script("wutong node wait --timeout 60; ls /shots/010")
    return (
        is_stored or not is_acknowledged,
        "an error or the file in the cluster",
        f"{is_acknowledged=} {is_stored=} {is_local=}",
    )


run_case(check_shutdown)
