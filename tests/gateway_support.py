"""Runs NFS-Ganesha and Samba with the files of packaging/gateways, and interrupts their node."""

import subprocess
from pathlib import Path

from local_cluster import wait_until

CONFIG_DIRECTORY = Path(__file__).resolve().parents[1] / "packaging/gateways"

# Builds a root directory at $1 with the mount $2 at /farm, and without the host's sockets or state.
NAMESPACE_SCRIPT = """
ip link set lo up
ip address add 192.0.2.1/32 dev lo  # getaddrinfo with AI_ADDRCONFIG ignores 127.0.0.1.
mount -t tmpfs -o mode=755 none "$1"
cd "$1"
mkdir -p usr etc dev proc farm config tmp run/{rpcbind,samba,ganesha} \
  var/{lib/samba/private,lib/nfs/ganesha,cache/samba,log/samba}
chown _rpc run/rpcbind
ln -s /run var/run
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
for name in usr etc dev; do mount --rbind -o ro /$name $name; done
mount -t proc none proc
mount --bind "$2" farm
cp "$3"/* config
mkdir host
pivot_root . host
umount --lazy /host
echo ready
exec cat
"""

SMB_CLIENT_COMMAND = ["smbclient", "--configfile=/config/smb.conf", "-U%", "//127.0.0.1/farm", "-c"]


class Gateway:
    """Network, mount and PID namespaces. Their processes end with `close` or with this process."""

    def __init__(self, root_directory, mount):
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "--pid", "--kill-child", "bash", "-ec",
             NAMESPACE_SCRIPT, "-", root_directory, mount, CONFIG_DIRECTORY],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline() == b"ready\n", "cannot create the namespaces"

    def make_network_command(self, *arguments):
        """The command keeps this process's view of the files."""
        return ["nsenter", f"--target={self._holder.pid}", "--net", *arguments]

    def make_command(self, *arguments):
        pid = self._holder.pid
        return ["nsenter", f"--target={pid}", "--net", "--mount",
                f"--pid=/proc/{pid}/ns/pid_for_children", *arguments]

    def run_command(self, *arguments, check=True):
        return subprocess.run(self.make_command(*arguments), stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, text=True, timeout=60, check=check)

    def start_server(self, script, probe_command):
        self.run_command("sh", "-ec", f"({script}) >&2 &")
        wait_until(lambda: self.run_command(*probe_command, check=False).returncode == 0)

    def close(self):
        self._holder.communicate(timeout=60)


def get_nfs_url(version, name=""):
    return f"nfs://127.0.0.1/farm{name}?version={version}"


def start_ganesha(gateway, version):
    # The grace period would delay the first open by 90 s.
    gateway.start_server("echo 'NFSv4 { Graceless = true; }' >> /config/ganesha.conf;"
                         "rpcbind; exec ganesha.nfsd -F -f /config/ganesha.conf -L STDERR",
                         ["nfs-ls", get_nfs_url(version)])


def start_samba(gateway):
    gateway.start_server("echo 'guest ok = yes' >> /config/smb.conf;"
                         "exec smbd --foreground --debug-stdout --configfile=/config/smb.conf",
                         [*SMB_CLIENT_COMMAND, "ls"])


def restart_node(cluster):
    cluster.restart_node(0)


def fence_node(cluster):
    with cluster.keep_nodes_paused(0):
        cluster.wait_for_node_state(0, "down", observer_index=1)
    cluster.wait_for_recovery()


def crash_node(cluster):
    cluster.kill_nodes(0)
    cluster.start_node(0)
