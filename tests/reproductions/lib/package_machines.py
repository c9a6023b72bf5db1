"""Machines made of namespaces, with the real systemd as process 1 and the real dpkg.

Each machine has a copy-on-write root, its own /dev and cgroup, and read-only /sys and /proc/sys.
It enables only journald, tmpfiles and D-Bus, so that its boot changes nothing outside of it. The
working directory is the project checkout; the package is built from packaging/ and build/wutong.
"""

import concurrent.futures
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from local_cluster import read_mount_table
from network_namespace import Switch

IS_CONTROL = "--control" in sys.argv[1:]
PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin"
OLD_RELEASE_COMMIT = "e5a90b0"
DISK_OPTIONS = "--disk-size 256M --set disk_prewrite_size=0"
WORKSTATION_OPTIONS = "--set has_disk=false --set is_controller=false"

BOOT_SCRIPT = """
hostname "$1"
mount -t overlay overlay -o "lowerdir=/,upperdir=$PWD/upper,workdir=$PWD/work,volatile" root
mount -t proc proc root/proc
mount --bind -o ro root/proc/sys root/proc/sys
mount -t sysfs -o ro sysfs root/sys
mount -t cgroup2 cgroup2 root/sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs root/dev
cp -a /dev/{null,zero,full,random,urandom,fuse} root/dev
if [ -c /dev/autofs ]; then cp -a /dev/autofs root/dev; fi
touch root/dev/console
mount -t tmpfs -o mode=755 tmpfs root/run
mount -t tmpfs tmpfs root/tmp
mount -t tmpfs tmpfs root/var/tmp
mkdir -p root/var/lib/wutong
mount --bind data root/var/lib/wutong
mount --bind srv root/srv
cd root
pivot_root . mnt
umount --lazy /mnt
if [ ! -e /etc/machine-is-prepared ]; then
  rm -rf /etc/systemd/system/*.wants /usr/sbin/policy-rc.d /etc/init.d /etc/rc?.d
  find /lib/systemd/system/*.wants -type l ! -name 'systemd-journald*' ! -name 'dbus.*' \\
    ! -name 'systemd-journal-flush*' ! -name 'systemd-tmpfiles-setup*' \\
    ! -name 'systemd-user-sessions*' -delete
  ln -s /dev/null /etc/systemd/system/systemd-journald-audit.socket
  mkdir -p /etc/systemd/system/multi-user.target.wants /var/log/journal
  ln -s /lib/systemd/system/remote-fs.target /etc/systemd/system/multi-user.target.wants
  printf '[Journal]\\nReadKMsg=no\\nSystemMaxUse=16M\\n' > /etc/systemd/journald.conf
  echo "$1" > /etc/hostname
  tr -d - < /proc/sys/kernel/random/uuid > /etc/machine-id
  : > /etc/fstab
  touch /etc/machine-is-prepared
fi
mount --make-rshared /
ip link set lo up
echo started
read -r
ip address add "$2/24" dev eth0
ip link set eth0 up
exec env container=namespaces \\
  setpriv --bounding-set -sys_time,-sys_module,-sys_rawio,-audit_control \\
  /lib/systemd/systemd --unit multi-user.target < /dev/null &> /srv/systemd.log
"""


def get_cgroup_root():
    lines = read_mount_table().splitlines()
    return next(Path(fields[1]) for fields in map(str.split, lines) if fields[2] == "cgroup2")


def run_in_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return list(executor.map(function, items))


def build_package(output_directory, program_path, packaging_directory, version):
    """Returns a package with the files and maintainer scripts that scripts/package.sh ships."""
    root = output_directory / f"package-{version}"
    files = [(program_path, "usr/bin/wutong")]
    for pattern, directory in (
        ("debian/*", "DEBIAN"),
        ("*.service", "usr/lib/systemd/system"),
        ("*.slice", "usr/lib/systemd/system"),
        ("mount.wutong", "usr/sbin"),
        ("wutong-exclude*", "usr/sbin"),
        ("*-generator", "usr/lib/systemd/system-generators"),
    ):
        files += [(path, f"{directory}/{path.name}") for path in packaging_directory.glob(pattern)]
    files.append((packaging_directory / "wutong.logrotate", "etc/logrotate.d/wutong"))
    for source, target in files:
        (root / target).parent.mkdir(parents=True, exist_ok=True)
        if source == program_path:
            subprocess.run(["strip", "-o", root / target, source], check=True)
        else:
            shutil.copyfile(source, root / target)
            (root / target).chmod(0o755 if source.read_bytes().startswith(b"#!") else 0o644)
    (root / "DEBIAN/control").write_text(
        f"Package: wutong\nVersion: {version}\nArchitecture: amd64\n"
        "Maintainer: The Wutong project <root@localhost>\nDescription: cluster file system\n"
    )
    package_path = output_directory / f"wutong_{version}.deb"
    subprocess.run(
        ["dpkg-deb", "-Znone", "--build", root, package_path], check=True, capture_output=True
    )
    shutil.rmtree(root)
    return package_path


class Machine:
    def __init__(self, farm, number):
        self.name = f"render{number:02}"
        self.address = f"10.0.0.{number}"
        self.directory = farm.directory / self.name
        self.pid = None
        self._farm = farm
        self._process = None
        for name in "upper work root data srv".split():
            (self.directory / name).mkdir(parents=True)

    def power_on(self):
        shutil.rmtree(self.directory / "work/work", ignore_errors=True)
        cgroup = Path(tempfile.mkdtemp(dir=self._farm.cgroup))
        cgroup.chmod(0o755)
        self._process = subprocess.Popen(
            [
                "sh",
                "-c",
                f'echo $$ > {cgroup}/cgroup.procs && exec "$@"',
                "-",
                "unshare",
                "--net",
                "--mount",
                "--uts",
                "--ipc",
                "--cgroup",
                "--pid",
                "--kill-child",
                "bash",
                "-ec",
                BOOT_SCRIPT,
                "-",
                self.name,
                self.address,
            ],
            cwd=self.directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={"PATH": PATH},
        )
        first_line = self._process.stdout.readline()
        assert first_line == b"started\n", first_line
        self.pid = int(
            Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children").read_text()
        )
        self._farm.switch.configure_network(
            f"link add name port{self.pid} master switch up type veth peer name eth0 "
            f"address 02:00:00:00:00:{self.name[-2:]} netns {self.pid}"
        )
        self._process.stdin.write(b"\n")
        self._process.stdin.flush()
        self.run_script("until [ -S /run/systemd/private ]; do sleep 0.1; done", timeout=30)

    def wait_for_boot(self, timeout=60):
        return self.run_script(
            "systemctl is-system-running --wait || true", timeout=timeout
        ).strip()

    def shut_down(self, timeout=100):
        self.run_script(
            "systemctl start --no-block --job-mode replace-irreversibly poweroff.target",
            check=False,
        )
        self._process.wait(timeout)
        self._process = None

    def power_off(self):
        if self._process:
            if self._process.poll() is None:
                os.kill(self.pid, signal.SIGKILL)
            self._process.wait(30)
            self._process = None

    def run_script(self, script, check=True, timeout=90, **variables):
        """Runs `script` as root in /srv, and returns its output."""
        result = subprocess.run(
            [
                "nsenter",
                "--target",
                str(self.pid),
                "--net",
                "--mount",
                "--uts",
                "--ipc",
                "--pid",
                "bash",
                *(["-e"] if check else []),
                "-c",
                f"cd /srv\n{script}",
            ],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
            env={"PATH": PATH, "LANG": "C.UTF-8", **variables},
        )
        assert result.returncode == 0 or not check, f"on {self.name}: {script}\n{result.stdout}"
        return result.stdout

    def install_package(self, package_path):
        shutil.copy(package_path, self.directory / "srv/wutong.deb")
        return self.run_script("dpkg --no-triggers --force-unsafe-io --install wutong.deb")


class Farm:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="package-", dir="/var/tmp"))
        self.cgroup = get_cgroup_root() / self.directory.name
        self.cgroup.mkdir()
        self.switch = Switch()
        self.machines = []

    def build_new_package(self):
        """$WUTONG_PACKAGE selects an existing package file."""
        return os.environ.get("WUTONG_PACKAGE") or build_package(
            self.directory, Path("build/wutong"), Path("packaging"), "0.2.0"
        )

    def build_old_package(self):
        program_path = Path(os.environ["OLD_WUTONG"])
        for package_path in program_path.resolve().parent.glob("wutong_0.1.0_*.deb"):
            return package_path
        subprocess.run(
            f"git archive {OLD_RELEASE_COMMIT} packaging | tar -x -C {self.directory}",
            shell=True,
            check=True,
        )
        return build_package(self.directory, program_path, self.directory / "packaging", "0.1.0")

    def add_machines(self, count, package_path):
        machines = [Machine(self, len(self.machines) + 1 + index) for index in range(count)]
        self.machines += machines
        for machine in machines:
            machine.power_on()

        def prepare_machine(machine):
            machine.wait_for_boot()
            machine.install_package(package_path)

        run_in_parallel(prepare_machine, machines)
        return machines

    def create_cluster(self, machines, options=f"{DISK_OPTIONS} --mount /shots"):
        """Returns a join token."""
        machines[0].run_script(
            f"wutong init --address {machines[0].address} {options}\nsystemctl start wutong"
        )
        token = machines[0].run_script("wutong token 2> /dev/null")
        for machine in machines[1:]:
            time.sleep(
                2
            )  # In release 0.1.0, controllers that start together may not form a cluster.
            machine.run_script(
                f'wutong join {options} <<< "$token"\nsystemctl start wutong', token=token
            )
        machines[0].run_script("wutong node wait --timeout 80")
        return token

    def remove(self):
        for machine in self.machines:
            with contextlib.suppress(subprocess.TimeoutExpired):
                machine.power_off()
        self.switch.close()
        for _ in range(50):
            with contextlib.suppress(OSError):
                for directory, _, _ in os.walk(self.cgroup, topdown=False):
                    os.rmdir(directory)
                break
            time.sleep(0.1)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_case(case, timeout=220):
    """`case(farm)` returns (is_correct, expected, actual). Exits with 0 or 1, or 2 if it raises."""

    def raise_timeout(*_):
        raise TimeoutError(f"no result within {timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout)
    farm = Farm()
    try:
        is_correct, expected, actual = case(farm)
        exit_status = 0 if is_correct else 1
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        exit_status, expected, actual = 2, "the setup to succeed", repr(error)[:200]
    finally:
        signal.alarm(0)
        farm.remove()
    print(f"expected {expected}, got {actual}")
    sys.exit(exit_status)
