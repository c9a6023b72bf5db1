"""Debian 12's kernel as an NFS or SMB client, in QEMU with software emulation."""

import shutil
import tempfile
from pathlib import Path

from posix_support import run_command
from remote_interpreter import RemoteInterpreter

BOOT_TIMEOUT = 300
MODULES = ["virtio_pci", "virtio_net", "9pnet_virtio", "9p", "nfsv3", "nfsv4", "cifs", "nls_utf8",
           "cmac", "hmac", "sha256_generic", "sha512_generic", "md5", "ccm", "gcm", "ecb", "ctr",
           "ghash-generic"]

# QEMU forwards 10.0.2.2 to the gateway's loopback address.
NFS_OPTIONS = "addr=10.0.2.2,proto=tcp,lookupcache=none,actimeo=0"
MOUNT_ARGUMENTS = {
    "nfs3": f"-t nfs -o vers=3,mountproto=tcp,{NFS_OPTIONS} 10.0.2.2:/farm",
    "nfs4": f"-t nfs4 -o vers=4.2,clientaddr=10.0.2.15,{NFS_OPTIONS} 10.0.2.2:/farm",
    "smb": "-t cifs -o ip=10.0.2.2,guest,sec=none,vers=3.0,actimeo=0 //10.0.2.2/farm",
}

# Runs the interpreter on the second serial port, in a read-only view of this machine's files.
INIT_SCRIPT = """#!/busybox sh
set -e
/busybox mkdir -p /bin /host
/busybox --install -s /bin
export PATH=/usr/sbin:/usr/bin:/bin
for module in /modules/*; do insmod "$module"; done
mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 host /host
mount -t devtmpfs none /host/dev
mount -t proc none /host/proc
for name in run mnt tmp var/lib/nfs; do mount -t tmpfs none /host/$name; done
mkdir /host/run/rpcbind /host/var/lib/nfs/sm /host/var/lib/nfs/sm.bak
ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0
chroot /host sh -c 'rpcbind && rpc.statd --no-notify'
mount {mount_arguments} /host/mnt
cp /interpreter.py /host/run
exec </host/dev/ttyS1 >/host/dev/ttyS1
stty raw -echo
exec chroot /host sh -c 'cd /mnt && exec python3 /run/interpreter.py /dev/null rb'
"""


def extract_kernel():
    """Returns a directory in build/ with vmlinuz, and the modules in their load order."""
    dependencies = run_command("apt-cache", "depends", "linux-image-amd64").split()
    package = dependencies[dependencies.index("Depends:") + 1]
    release = package.removeprefix("linux-image-")
    directory = Path(__file__).parents[1] / f"build/{package}-clients"
    if directory.exists():
        return directory
    with tempfile.TemporaryDirectory(dir=directory.parent) as name:
        root, kernel = Path(name, "root"), Path(name, "kernel")
        run_command("apt-get", "-qq", "-o", "APT::Sandbox::User=root", "download", package,
                    cwd=name, timeout=None)
        run_command("dpkg-deb", "--extract", *Path(name).glob("*.deb"), root, timeout=None)
        run_command("/usr/sbin/depmod", "--basedir", root, release, timeout=None)
        lines = run_command("/usr/sbin/modprobe", "--dirname", root, "--set-version", release,
                            "--show-depends", "--all", *MODULES).splitlines()
        (kernel / "modules").mkdir(parents=True)
        paths = dict.fromkeys(line.split()[1] for line in lines if line.startswith("insmod"))
        for index, path in enumerate(paths):
            shutil.copy(path, kernel / f"modules/{index:03}.ko")
        shutil.copy(root / f"boot/vmlinuz-{release}", kernel / "vmlinuz")
        try:
            kernel.rename(directory)
        except OSError:
            assert directory.exists()  # A concurrent test has extracted it.
    return directory


class LinuxClient(RemoteInterpreter):
    """Its working directory is the share of `gateway`. `directory` gets the file "console"."""

    def __init__(self, gateway, protocol, directory):
        kernel = extract_kernel()
        root = directory / "initramfs"
        shutil.copytree(kernel / "modules", root / "modules")
        shutil.copy("/bin/busybox", root)
        (root / "interpreter.py").write_text(self.SOURCE)
        (root / "init").write_text(INIT_SCRIPT.format(mount_arguments=MOUNT_ARGUMENTS[protocol]))
        (root / "init").chmod(0o755)
        run_command("sh", "-ec", "find . | cpio --quiet -o -H newc >../initramfs.cpio", cwd=root)
        self._start_process(gateway.make_network_command(
            "setpriv", "--pdeathsig", "KILL", "qemu-system-x86_64", "-accel", "tcg",
            "-cpu", "Westmere", "-m", "1G", "-nodefaults", "-no-reboot", "-display", "none",
            "-serial", f"file:{directory}/console", "-serial", "stdio",
            "-nic", "user,model=virtio-net-pci",
            "-kernel", kernel / "vmlinuz", "-initrd", directory / "initramfs.cpio",
            "-append", "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check "
                       "cryptomgr.notests",
            "-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,"
                       "multidevs=remap"), BOOT_TIMEOUT)
