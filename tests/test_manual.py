"""Installs the Debian package on new machines, and runs the manual's shell blocks as written."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import WUTONG, run_wutong, wait_until
from namespace_machine import DISK_PATH, Machine
from network_namespace import Switch
from posix_support import requires_root

ROOT = Path(__file__).parents[1]


def read_blocks(page, heading):
    """Returns the shell blocks of a section. A file stands in for the block device."""
    section = (ROOT / "docs" / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return [block.replace("/dev/nvme1n1", DISK_PATH)
            for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL)]


def read_runbook(heading):
    return read_blocks("runbooks.md", heading)


class Farm:
    """Machines on one switch, and the files that have been published on their cluster."""

    def __init__(self, directory, package):
        self.machines = []
        self._directory = directory
        self._package = package
        self._switch = Switch()
        self._checksums = ""

    def install_machine(self):
        machine = Machine(self._directory, self._switch, len(self.machines) + 1)
        self.machines.append(machine)
        machine.power_on()
        shutil.copy(self._package, machine.get_path(self._package.name))
        machine.run_script(*read_blocks("deployment.md", "Install"))
        return machine

    def join_machine(self, member, script):
        machine = self.install_machine()
        shutil.copy(member.get_path("token.txt"), machine.get_path("token.txt"))
        machine.run_script(script)
        return machine

    def create_cluster(self, machine_count):
        first_script, other_script, _ = read_blocks("deployment.md", "Create a cluster")
        assert (len(first_script.splitlines()), len(other_script.splitlines())) == (3, 2)
        first = self.install_machine()
        first.run_script(first_script)
        for _ in range(machine_count - 1):
            self.join_machine(first, other_script)
        self.machines[-1].run_script("wutong node wait")
        self.publish_frames(*self.machines)
        return self.machines[:]

    def publish_frames(self, *machines):
        for machine in machines:
            self._checksums += machine.run_script("""
                directory=$(mktemp -d /farm/shot.XXXXXX)
                for size in 100 20000 1500000; do
                  head -c $size /dev/urandom > frame
                  cp frame $directory/partial
                  mv $directory/partial $directory/$size.exr
                  echo "$(sha256sum < frame | cut -c 1-64)  $directory/$size.exr"
                done""")

    def verify_frames(self, *machines):
        for machine in machines:
            machine.run_script('sha256sum --check --quiet <<< "$checksums"',
                               checksums=self._checksums.strip())

    def destroy(self):
        for machine in self.machines:
            machine.power_off()
            machine.print_journal()
        self._switch.close()


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    """What scripts/package.sh builds, from the build under test."""
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "-B", directory], cwd=WUTONG.parent, check=True, umask=0o022)
    (path,) = directory.glob("*.deb")
    return path


@pytest.fixture
def farm(local_directory, package):
    farm = Farm(local_directory, package)
    yield farm
    farm.destroy()


def get_status(machine):
    return json.loads(machine.run_script("wutong status --json"))


def wait_for_warnings(machine, expected_codes, absent_codes=()):
    def has_warnings():
        codes = {warning["code"] for warning in get_status(machine)["warnings"]}
        return codes >= set(expected_codes) and codes.isdisjoint(absent_codes)

    wait_until(has_warnings)


def wait_for_states(machine, expected_states):
    wait_until(lambda: [node["state"] for node in get_status(machine).get("nodes", [])]
               == expected_states, timeout=120)


def test_package_has_expected_name_and_dependencies(package):
    version = run_wutong("--version").stdout.split()[1]
    architecture = subprocess.check_output(["dpkg", "--print-architecture"], text=True).strip()
    assert package.name == f"wutong_{version}_{architecture}.deb"
    dependencies = subprocess.check_output(["dpkg-deb", "-f", package, "Depends"], text=True)
    for name in ("etcd-server", "fuse3", "libc6", "librocksdb", "libssl3", "liburing2"):
        assert name in dependencies


def test_cmake_installs_under_prefix(tmp_path):
    subprocess.run(["cmake", "--install", WUTONG.parent, "--prefix", tmp_path], check=True)
    assert run_wutong("--version", executable=tmp_path / "bin/wutong").stdout.startswith("wutong")
    for name in ("sbin/mount.wutong", "lib/systemd/system/wutong.service",
                 "share/man/man8/wutong.8.gz", "share/wutong/monitoring/alerts.yml",
                 "share/wutong/gateways/ganesha.conf", "share/wutong/gateways/smb.conf"):
        assert (tmp_path / name).stat().st_size > 0


@requires_root
def test_installed_files_work(farm):
    machine = farm.install_machine()
    assert machine.run_script("systemd-analyze verify --man=no wutong{,-mount-point}.service") == ""
    assert "\nStartLimitIntervalSec=0\n" in machine.run_script(
        "cat /usr/lib/systemd/system/wutong.service")
    # A weight counts only among siblings, and the renders' slices are children of the root.
    assert "\nSlice=wutong.slice\n" in machine.run_script(
        "cat /usr/lib/systemd/system/wutong.service")
    assert "\nCPUWeight=1000\n" in machine.run_script("cat /usr/lib/systemd/system/wutong.slice")
    assert machine.run_script("logrotate --state /dev/null /etc/logrotate.d/wutong") == ""
    manual = machine.run_script(
        "dpkg-deb --extract wutong_*.deb files\n"  # A minimal system installs no man pages.
        "man --warnings --local-file files/usr/share/man/man8/wutong.8.gz")
    assert "wutong node take-over" in manual and "--disk-size" in manual
    assert "troff:" not in manual
    for words, expected_completion in [("no", "node"), ("node dr", "drain"),
                                       ("local up --no", "--nodes")]:
        assert machine.run_script(f"""
            set +e
            source /usr/share/bash-completion/completions/wutong
            COMP_WORDS=(wutong {words}) COMP_CWORD={len(words.split())}
            _wutong_complete wutong
            echo "${{COMPREPLY[@]}}" """).split() == [expected_completion]

    # The machine is a copy of this host, where install-dependencies.sh may have masked the unit.
    notice = machine.run_script(
        "systemctl unmask etcd; systemctl enable etcd; apt install ./wutong_*.deb")
    assert "systemctl disable --now etcd" in notice
    machine.run_script(read_blocks("deployment.md", "Create a cluster")[0])
    machine.run_script("systemctl stop wutong; dpkg --purge wutong\n"
                       "test ! -e /usr/bin/wutong -a -s /etc/wutong/credentials")
    # The machine shares /dev with the host, which can have unrelated mounts in /dev/shm.
    assert "fuse.wutong" not in machine.run_script("grep -av ' /dev/shm/' /proc/self/mounts")


@requires_root
@pytest.mark.parametrize("options, fstab_entry", [
    ("--mount /farm", ""), ("", "/etc/wutong/wutong.toml /farm wutong _netdev 0 0")])
def test_mount_point_is_unwritable_from_boot_until_node_mounts(farm, options, fstab_entry):
    machine = farm.install_machine()
    machine.run_script(f"""
        wutong init --address 10.0.0.1 --disk {DISK_PATH} {options}
        echo {fstab_entry} > /etc/fstab
        unit=/etc/systemd/system/sysinit.target.wants/wutong-mount-point.service
        $(sed -n s/^ExecStart=//p $unit)""")
    assert "not connected" in machine.run_script("touch /farm/frame", check=False)
    machine.run_script("mountpoint -q /farm", check=False)
    # One node is no cluster yet, so a call on its mount waits.
    machine.run_script("systemctl start wutong\n"
                       "timeout -s KILL 1 touch /farm/frame || [ $? = 137 ]")


@requires_root
def test_missing_block_device_is_not_created_as_file(farm):
    machine = farm.install_machine()
    machine.run_script("mkdir devices; cp -a /dev/{null,fuse,urandom} devices\n"
                       "mount --bind devices /dev")  # A failure must not change the host's /dev.
    expected_message = '"/dev/nvme9n1" is not an existing block device'
    init_command = "wutong init --address 10.0.0.1 --disk-size 64M"
    assert expected_message in machine.run_script(f"{init_command} --disk /dev/nvme9n1",
                                                  check=False)
    assert "systemctl start wutong" in machine.run_script(init_command)
    machine.run_script("""echo 'disk_path = "/dev/nvme9n1"' >> /etc/wutong/wutong.toml""")
    for command in ("wutong node start", "wutong doctor"):
        assert expected_message in machine.run_script(command, check=False)
    assert not machine.get_path("devices/nvme9n1").exists()


@requires_root
def test_fstab_entry_is_ordered_before_renders_and_does_not_stop_with_node(farm):
    machine = farm.install_machine()
    machine.run_script(f"wutong init --address 10.0.0.1 --disk {DISK_PATH}\n"
                       "systemctl start wutong; : > /etc/fstab")
    machine.run_script(*read_blocks("deployment.md", "Mount through fstab"))
    unit = machine.run_script("""
        wutong umount /farm
        mkdir units
        /lib/systemd/system-generators/systemd-fstab-generator /srv/units /srv/units /srv/units
        cat units/farm.mount""")
    assert "\nBefore=remote-fs.target\n" in unit and "\nRequires=" not in unit

    for options, expected_outcome in [("_netdev", "ok"), ("defaults", "warning"),
                                      ("_netdev,nofail", "warning"),
                                      ("_netdev,x-systemd.requires=wutong.service", "warning")]:
        report = machine.run_script(
            f"echo /etc/wutong/wutong.toml /farm wutong {options} 0 0 > /etc/fstab; wutong doctor",
            check=False)
        assert re.findall(r"(\w+) +fstab ", report) == [expected_outcome]


@requires_root
def test_cluster_publishes_frames_beside_debian_etcd_and_mounts_through_fstab(farm):
    first, second, third = farm.create_cluster(3)
    first.run_script("updatedb -o index --prunepaths \"$(ls -d /* | grep -vE 'farm|srv' | xargs)\"")
    indexed_paths = first.run_script("plocate -d index /").split()
    assert "/srv/frame" in indexed_paths and not any(".exr" in path for path in indexed_paths)
    first.run_script("etcd --data-dir /srv/etcd > /dev/null 2>&1 &")  # As etcd.service runs it.
    wait_until(lambda: "127.0.0.1:2379" in first.run_script("ss -ltn"))
    first.run_script("systemctl restart wutong; wutong node wait; wutong doctor")
    first.run_script("wutong bench publish --mounts /farm --directories 1 --rename --seconds 1")

    workstation = farm.join_machine(first, read_blocks("deployment.md", "Create a cluster")[2])
    workstation.run_script(*read_blocks("deployment.md", "Mount through fstab"))
    farm.publish_frames(workstation)
    farm.verify_frames(first, second, third, workstation)
    workstation.run_script("mount --all --types wutong; umount /farm; mount /farm")
    assert "'ro' is not supported" in workstation.run_script("mount -o ro /farm", check=False)

    for machine in (workstation, third):
        machine.run_script("""
            pid=$(cat /run/wutong/pid)
            kill -9 $pid
            while [ "$(cat /run/wutong/pid)" = $pid ]; do sleep 0.1; done
            wutong node wait""")
        farm.verify_frames(machine)


@requires_root
def test_dead_node_dead_disk_and_retirement(farm):
    first, second, third, fourth, fifth = farm.create_cluster(5)
    list_files, remove_node = read_runbook("Dead node")
    fifth.power_off()
    wait_for_warnings(first, ["NODE_DOWN"], absent_codes=["RECOVERY_PENDING"])
    first.run_script(list_files)
    first.run_script(remove_node, node=fifth.name)

    wait_for_repair, add_disk = read_runbook("Dead disk")
    second.run_script(f"truncate --size 0 {DISK_PATH}")
    farm.publish_frames(second)
    wait_for_warnings(first, ["DISK_FAILED"])
    second.run_script(wait_for_repair)
    second.install_empty_disk()
    second.run_script(add_disk)

    third.run_script(*read_runbook("Replace a key"))
    third.run_script(*read_runbook("Replace a working disk"), new_disk=f"{DISK_PATH}-new")

    fourth.run_script("systemctl stop wutong; wutong umount /farm; "
                      "rm -r /etc/wutong/* /var/lib/wutong/*")
    first.run_script("wutong token > token.txt")
    shutil.copy(first.get_path("token.txt"), fourth.get_path("token.txt"))
    fourth.run_script(*read_runbook("Re-image a machine"), node=fourth.name)

    drain_node, remove_node = read_runbook("Retire a node")
    fourth.run_script(drain_node, node=fourth.name)
    first.run_script(remove_node, node=fourth.name)
    assert get_status(first)["warnings"] == []
    farm.verify_frames(first, second, third)
    second.run_script("wutong fsck /farm")


@requires_root
def test_weekend_and_cloud_nodes(farm):
    first, second, third, fourth = farm.create_cluster(4)
    begin_maintenance, wait_for_nodes, end_maintenance, ask = read_runbook(
        "Power off a part of the farm")
    first.run_script(ask, nodes=fourth.name)
    first.run_script(begin_maintenance, nodes=f"{third.name} {fourth.name}")
    third.power_off()
    issue_token, join_node, replace_key = read_runbook("Cloud nodes")
    first.run_script(issue_token)
    cloud_machine = farm.join_machine(first, join_node)
    farm.publish_frames(first, cloud_machine)
    farm.verify_frames(second)
    cloud_machine.run_script(replace_key)
    farm.verify_frames(cloud_machine)
    cloud_machine.power_off()

    third.power_on()
    first.run_script(end_maintenance, node=fourth.name)
    first.run_script(wait_for_nodes)
    farm.verify_frames(third, fourth)


@requires_root
def test_replace_controller(farm):
    first, second, third = farm.create_cluster(3)
    remove_node, join_node = read_runbook("Replace a controller")
    first.power_off()
    wait_for_warnings(second, ["CONTROLLER_DOWN"], absent_codes=["RECOVERY_PENDING"])
    second.run_script(remove_node, node=first.name)
    replacement = farm.join_machine(second, join_node)

    second.power_off()  # The quorum now needs the replacement.
    farm.publish_frames(third)
    farm.verify_frames(replacement)


@requires_root
def test_lost_majority(farm):
    first, second, third, fourth = farm.create_cluster(4)
    take_over, check_cluster = read_runbook("Lost majority")
    for machine in (first, third):
        machine.run_script("systemctl disable wutong")
        machine.power_off()
    for machine in (first, third):
        machine.power_on()
        machine.run_script("rm -r /var/lib/wutong/etcd; systemctl start wutong")
    wait_for_warnings(fourth, ["NO_CONTROLLER"])
    fourth.run_script("(echo written > /farm/waiting; touch finished) > /dev/null 2>&1 &")

    second.run_script(take_over)
    second.run_script(check_cluster)
    farm.verify_frames(first, fourth)
    wait_until(fourth.get_path("finished").exists)
    assert third.run_script("cat /farm/waiting") == "written\n"


@requires_root
def test_lost_majority_with_its_machines(farm):
    first_script, other_script, diskless_script = read_blocks("deployment.md", "Create a cluster")
    first = farm.install_machine()
    first.run_script(first_script)
    # The third controller has no disk, so that every file keeps a replica.
    second = farm.join_machine(first, other_script)
    third = farm.join_machine(first, diskless_script.replace(" --set is_controller=false", ""))
    fourth, fifth = (farm.join_machine(first, other_script) for _ in range(2))
    fifth.run_script("wutong node wait")
    farm.publish_frames(first, second, fourth)
    take_over, check_cluster = read_runbook("Lost majority")
    remove_node, join_node = read_runbook("Replace a controller")
    first.power_off()
    third.power_off()

    second.run_script(take_over)
    wait_for_states(second, ["down", "up", "down", "up", "up"])
    assert "deleted:" not in second.run_script(*read_runbook("Lost data"))
    for machine in (first, third):
        second.run_script(remove_node, node=machine.name)
    replacements = [farm.join_machine(second, join_node) for _ in range(2)]
    second.run_script(check_cluster)
    farm.verify_frames(fifth, *replacements)


@requires_root
def test_lost_data(farm):
    first, second, third, fourth, fifth = farm.create_cluster(5)
    fourth.power_off()
    fifth.power_off()
    wait_for_states(first, ["up", "up", "up", "down", "down"])
    wait_for_warnings(first, ["GROUPS_UNAVAILABLE"])
    assert "The file system is consistent" in first.run_script(*read_runbook("Lost data"))
    second.run_script("find /farm -type f -exec cat {} + > /dev/null; echo new > /farm/new")
    assert third.run_script("cat /farm/new") == "new\n"


@requires_root
def test_full_cluster(farm):
    first, second, third = farm.create_cluster(3)
    assert "No space left" in first.run_script("""
        mkdir /farm/old
        for index in $(seq 1000); do head -c 4M /dev/zero > /farm/old/$index; done""", check=False)
    wait_for_warnings(second, ["DISK_NEARLY_FULL"])
    second.run_script(*read_runbook("Full cluster"), directory="/farm/old")
    wait_for_warnings(second, [], absent_codes=["DISK_NEARLY_FULL"])
    first.run_script("until mkdir /farm/new; do sleep 0.2; done", timeout=60)
    farm.publish_frames(first)
    farm.verify_frames(third)


@requires_root
def test_rolling_reboot_and_upgrade(farm):
    *machines, writer = farm.create_cluster(4)
    writer.run_script("""
        (index=0
         while [ ! -e stop ]; do echo $index > /farm/$index; index=$((index + 1)); sleep 0.05; done
         echo $index > count) > /dev/null 2>&1 &""")
    reboot, wait_for_node = read_runbook("Rolling reboot")
    for machine in machines:
        machine.run_script(reboot)
        machine.power_off()
        machine.power_on()
        machine.run_script(wait_for_node)
        assert [node["is_voting"] for node in get_status(machine)["nodes"]].count(True) == 3
    for machine in machines:
        (upgrade,) = read_runbook("Upgrade")
        # The shell keeps a working directory and unflushed data while the program is replaced.
        machine.run_script(f"""
            cd /farm; exec 3> upgrade.log; echo before >&3
            (cd "$OLDPWD"; {upgrade}) 3>&-
            test "$(readlink /proc/$(cat /run/wutong/pid)/exe)" = /usr/bin/wutong
            echo after >&3; exec 3>&-
            test "$(xargs < upgrade.log)" = "before after"
            """)

    writer.get_path("stop").touch()
    wait_until(writer.get_path("count").exists)
    file_count = int(writer.run_script("cat count"))
    contents = machines[0].run_script(f"cd /farm; cat $(seq 0 {file_count - 1})")
    assert contents.split() == [str(index) for index in range(file_count)]
    farm.verify_frames(*machines)
