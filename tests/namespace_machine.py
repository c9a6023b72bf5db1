"""Machines made of namespaces: each has its own network, processes and writable copy of /."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from local_cluster import is_process_running, wait_until

DISK_PATH = "/srv/disk"
PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin"

BOOT_SCRIPT = """
hostname "$1"
mount -t overlay overlay -o "lowerdir=/,upperdir=$PWD/upper,workdir=$PWD/work" root
mount -t proc proc root/proc
mount -t sysfs sysfs root/sys
mount --rbind /dev root/dev
mount -t tmpfs -o mode=755 tmpfs root/run
mkdir -p root/var/lib/wutong
mount --bind data root/var/lib/wutong
mount --bind srv root/srv
cd root
pivot_root . mnt
umount --lazy /mnt
ip link set lo up
echo started
while true; do sleep 3600 & wait; done
"""


class Namespaces:
    """The namespaces of a shell that prints a line once they are set up."""

    def __init__(self, script, *arguments, directory):
        self._process = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "--pid", "--kill-child",
             "bash", "-ec", script, "-", *arguments],
            cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env={"PATH": PATH})
        first_line = self._process.stdout.readline()
        assert first_line == b"started\n", first_line
        self.pid = int(Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children")
                       .read_text())

    def destroy(self):
        """Kills every process in them."""
        os.kill(self.pid, signal.SIGKILL)
        wait_until(lambda: not is_process_running(self.pid))
        self._process.communicate()


class Machine:
    """systemctl is tests/fake_systemctl.py, and `apt install` is `dpkg --install`."""

    def __init__(self, directory, switch, number):
        self.name = f"render{number:02}"
        self._address = f"10.0.0.{number}"
        self._switch = switch
        self._directory = directory / self.name
        self._namespaces = None
        programs = self._directory / "upper/usr/local/bin"
        for path in (programs, *(self._directory / name for name in "work root data srv".split())):
            path.mkdir(parents=True)
        shutil.copy(Path(__file__).with_name("fake_systemctl.py"), programs / "systemctl")
        (programs / "apt").write_text('#!/bin/sh\nshift\nexec dpkg --install "$@"\n')
        (programs / "apt").chmod(0o755)
        self.install_empty_disk()

    def install_empty_disk(self, size=256 << 20):
        path = self._directory / "srv/disk"
        path.unlink(missing_ok=True)
        with path.open("wb") as disk:
            disk.truncate(size)

    def power_on(self):
        self._namespaces = Namespaces(BOOT_SCRIPT, self.name, directory=self._directory)
        self._switch.connect_namespace(self._namespaces.pid)
        self.run_script(f"ip address add {self._address}/24 dev eth0; ip link set eth0 up\n"
                        "if systemctl is-enabled wutong; then systemctl start wutong; fi")

    def power_off(self):
        if self._namespaces:
            self._namespaces.destroy()
            self._namespaces = None

    def run_script(self, script, check=True, timeout=180, **variables):
        """Runs `script` as root in /srv, and returns its output."""
        result = subprocess.run(
            ["nsenter", "--target", str(self._namespaces.pid), "--net", "--mount", "--uts", "--pid",
             "bash", "-eo", "pipefail", "-c", f"cd /srv\n{script}"],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            timeout=timeout, env={"PATH": PATH, "LANG": "C.UTF-8", **variables})
        assert (result.returncode == 0) == check, f"on {self.name}: {script}\n{result.stdout}"
        return result.stdout

    def get_path(self, name):
        """The path, outside the machine, of a file in its /srv."""
        return self._directory / "srv" / name

    def print_journal(self):
        if self.get_path("journal").exists():
            lines = self.get_path("journal").read_text(errors="replace").splitlines()
            print(f"--- {self.name}", *lines[-30:], sep="\n")
