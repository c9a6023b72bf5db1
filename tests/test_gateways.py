"""With the files of packaging/gateways, NFS and SMB clients see a peer's changes at once."""

import contextlib
import errno
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import wait_until
from posix_support import get_errno, requires_root
from remote_interpreter import RemoteInterpreter

pytestmark = requires_root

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

SMB_CONNECTION_SCRIPT = """
from samba import credentials
from samba.samba3 import libsmb_samba_internal, param
parameters = param.get_context()
parameters.load("/config/smb.conf")
account = credentials.Credentials()
account.guess(parameters)
account.set_anonymous()
connection = libsmb_samba_internal.Conn("127.0.0.1", "farm", parameters, account)
"""

# Requests a batch oplock, as a caching client does, and prints the server's table of open files.
OPLOCK_SCRIPT = SMB_CONNECTION_SCRIPT + """
import subprocess
connection.create("frame.1", CreateFlags=6, ShareAccess=7)
subprocess.run(["smbstatus", "--configfile=/config/smb.conf", "--locks"], check=True)
"""


NFS_CONNECTION_SCRIPT = """
import ctypes, os, sys
library = ctypes.CDLL("libnfs.so.13")
library.nfs_init_context.restype = ctypes.c_void_p
library.nfs_get_error.restype = ctypes.c_char_p
context, handle = ctypes.c_void_p(library.nfs_init_context()), ctypes.c_void_p()
def call_function(name, *arguments):
    assert getattr(library, name)(context, *arguments) >= 0, library.nfs_get_error(context)
library.nfs4_set_client_name(context, os.urandom(8).hex().encode())
call_function("nfs_set_version", int(sys.argv[1]))
call_function("nfs_mount", b"127.0.0.1", b"/farm")
"""

# Creates and locks the file "locked", and after a line of input prints the result of a write to it.
NFS_LOCKER_SCRIPT = NFS_CONNECTION_SCRIPT + """
call_function("nfs_create", b"/locked", os.O_RDWR, 0o666, ctypes.byref(handle))
NFS4_F_TLOCK = 1
call_function("nfs_lockf", handle, NFS4_F_TLOCK, ctypes.c_uint64(1))
input("locked\\n")
print(library.nfs_pwrite(context, handle, ctypes.c_uint64(0), ctypes.c_uint64(3), b"new"))
"""

# Each client writes one half of the file "frame" before a line of input, and one half after it.
NFS_WRITER_SCRIPT = NFS_CONNECTION_SCRIPT + """
call_function("nfs_open", b"/frame", os.O_RDWR, ctypes.byref(handle))
call_function("nfs_pwrite", handle, ctypes.c_uint64(0), ctypes.c_uint64(6), b"before")
input("written\\n")
call_function("nfs_pwrite", handle, ctypes.c_uint64(6), ctypes.c_uint64(5), b"after")
call_function("nfs_fsync", handle)
call_function("nfs_close", handle)
"""
SMB_WRITER_SCRIPT = SMB_CONNECTION_SCRIPT + """
handle = connection.create("frame", DesiredAccess=2, ShareAccess=7)
connection.write(handle, b"before", 0)
input("written\\n")
connection.write(handle, b"after", 6)
connection.close(handle)
"""


class Gateway:
    """Network, mount and PID namespaces. Their processes end with `close` or with this process."""

    def __init__(self, root_directory, mount):
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "--pid", "--kill-child", "bash", "-ec",
             NAMESPACE_SCRIPT, "-", root_directory, mount, CONFIG_DIRECTORY],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline() == b"ready\n", "cannot create the namespaces"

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


@pytest.fixture
def gateway(cluster, local_directory):
    gateway = Gateway(local_directory, cluster.mounts[0])
    yield gateway
    gateway.close()


def publish_frame(path, content):
    partial_path = path.with_name("partial")
    partial_path.write_text(content)
    partial_path.chmod(0o644)
    partial_path.rename(path)


def verify_changes_are_visible(peer_mount, read_file, list_directory):
    for index in range(1, 4):
        content = f"version {index}\n" * index
        publish_frame(peer_mount / "replaced", content)
        (peer_mount / "overwritten").write_text(content)
        (peer_mount / "overwritten").chmod(0o644)
        publish_frame(peer_mount / f"frame.{index}", content)
        assert read_file("replaced") == content
        assert read_file("overwritten") == content
        assert f"frame.{index}" in list_directory().split()
        assert read_file(f"frame.{index}") == content


def get_nfs_url(version, name=""):
    return f"nfs://127.0.0.1/farm{name}?version={version}"


def start_ganesha(gateway, version):
    # The grace period would delay the first open by 90 s.
    gateway.start_server("echo 'NFSv4 { Graceless = true; }' >> /config/ganesha.conf;"
                         "rpcbind; exec ganesha.nfsd -F -f /config/ganesha.conf -L STDERR",
                         ["nfs-ls", get_nfs_url(version)])


def save_script(gateway, url):
    gateway.run_command("sh", "-ec", 'echo "#!/bin/sh" > /tmp/script; nfs-cp /tmp/script "$0"', url)


def restart_node(cluster):
    cluster.restart_node(0)


def fence_node(cluster):
    with cluster.keep_nodes_paused(0):
        wait_until(lambda: cluster.get_node_statuses(1)[0]["state"] == "down")
    cluster.wait_for_recovery()


def crash_node(cluster):
    cluster.kill_nodes(0)
    cluster.start_node(0)


def verify_writer_continues(cluster, gateway, *arguments, interrupt=restart_node):
    path = cluster.mounts[1] / "frame"
    path.touch()
    path.chmod(0o666)
    path.parent.chmod(0o777)  # With NFS 4, libnfs also demands that access to the directory.
    with subprocess.Popen(gateway.make_command("/usr/bin/python3", "-c", *arguments),
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert client.stdout.readline() == b"written\n"
        interrupt(cluster)
        client.communicate(b"\n", timeout=60)
    assert (client.returncode, path.read_text()) == (0, "beforeafter")


@pytest.mark.parametrize("version", [3, 4])
def test_nfs_client_sees_changes_of_peer(cluster, gateway, version):
    def get_url(name=""):
        return get_nfs_url(version, name)

    start_ganesha(gateway, version)
    verify_changes_are_visible(
        cluster.mounts[1], lambda name: gateway.run_command("nfs-cat", get_url(f"/{name}")).stdout,
        lambda: gateway.run_command("nfs-ls", get_url()).stdout)
    verify_writer_continues(cluster, gateway, NFS_WRITER_SCRIPT, str(version))


@pytest.mark.parametrize("version", [3, 4])
def test_peer_runs_program_that_nfs_client_has_saved(cluster, gateway, version):
    cluster.mounts[0].chmod(0o777)
    start_ganesha(gateway, version)
    save_script(gateway, get_nfs_url(version, "/program"))
    program = cluster.mounts[1] / "program"
    program.chmod(0o755)
    wait_until(lambda: get_errno(subprocess.check_call, [program]) != errno.ETXTBSY)
    subprocess.check_call([program])


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_lost_lock_of_nfs_client_fails_only_its_file(create_cluster, local_directory, end_lock):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})  # No delay ends the mount.
    peer = cluster.mounts[1]
    peer.chmod(0o777)
    with contextlib.closing(Gateway(local_directory, cluster.mounts[0])) as gateway:
        start_ganesha(gateway, 4)
        with subprocess.Popen(
                gateway.make_command("/usr/bin/python3", "-c", NFS_LOCKER_SCRIPT, "4"),
                stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            assert holder.stdout.readline() == b"locked\n"
            assert (peer / "locked").read_bytes() == b""  # Commits its creation.
            if end_lock is fence_node:
                verify_writer_continues(cluster, gateway, NFS_WRITER_SCRIPT, "4",
                                        interrupt=end_lock)
            else:
                end_lock(cluster)
            save_script(gateway, get_nfs_url(4, "/new"))
            assert int(holder.communicate(b"\n", timeout=60)[0]) < 0
    assert ((peer / "new").read_text(), (peer / "locked").read_text()) == ("#!/bin/sh\n", "")


def test_name_that_gateway_has_listed_stays_until_it_closes_the_directory(cluster):
    local, peer = (mount / "shot" for mount in cluster.mounts[:2])
    peer.mkdir()
    for name in ("removed", "renamed", "kept"):
        (peer / name).write_bytes(b"frame")
    with RemoteInterpreter("/dev/null") as server:
        evaluate = server.evaluate_expression
        assert evaluate("__import__('pathlib').Path('/proc/self/comm').write_text('ganesha.nfsd')"
                        f" and os.chdir('{local}')") == "None"
        assert evaluate("bool(next(listing := os.scandir()))") == "True"
        (peer / "removed").unlink()
        (peer / "renamed").rename(peer / "published")
        for name in ("removed", "renamed"):
            assert evaluate(f"os.stat('{name}').st_size") == "0"
            assert evaluate(f"open('{name}')") == "ESTALE"
            assert not (local / name).exists()
        assert evaluate("os.stat('unlisted')") == "ENOENT"
        assert evaluate("os.stat('kept').st_size") == "5"
        (local / "removed").write_bytes(b"new")
        assert evaluate("open('removed').read()") == "'new'"
        assert evaluate("listing.close()") == "None"
        wait_until(lambda: evaluate("os.stat('renamed')") == "ENOENT")


def test_nfs_listing_is_complete_while_peer_publishes(cluster, gateway):
    version = 3  # With NFS 4, libnfs accepts no error for a single entry, unlike Linux's client.
    shot = cluster.mounts[1] / "shot"
    shot.mkdir()
    expected_names = {f"done.{index}" for index in range(300)}
    for name in expected_names:
        (shot / name).touch()
    start_ganesha(gateway, version)
    is_finished = threading.Event()

    def publish_frames(name):
        while not is_finished.is_set():
            (shot / f"{name}.tmp").write_bytes(b"frame")
            is_finished.wait(0.01)
            (shot / f"{name}.tmp").rename(shot / name)

    with ThreadPoolExecutor(4) as executor:
        writers = [executor.submit(publish_frames, f"new.{index}") for index in range(4)]
        try:
            listings = [gateway.run_command("nfs-ls", get_nfs_url(version, "/shot")).stdout
                        for _ in range(10)]
        finally:
            is_finished.set()
    assert [writer.exception() for writer in writers] == [None] * 4
    assert [len(expected_names - set(listing.split())) for listing in listings] == [0] * 10


def test_smb_client_sees_changes_of_peer_and_gets_no_oplock(cluster, gateway):
    client = ["smbclient", "--configfile=/config/smb.conf", "-U%", "//127.0.0.1/farm", "-c"]
    gateway.start_server("echo 'guest ok = yes' >> /config/smb.conf;"
                         "exec smbd --foreground --debug-stdout --configfile=/config/smb.conf",
                         [*client, "ls"])
    verify_changes_are_visible(
        cluster.mounts[1], lambda name: gateway.run_command(*client, f"get {name} -").stdout,
        lambda: gateway.run_command(*client, "ls").stdout)
    open_files = gateway.run_command("/usr/bin/python3", "-c", OPLOCK_SCRIPT).stdout
    (row,) = (line.split() for line in open_files.splitlines() if "frame.1" in line)
    assert row[row.index("/farm") - 1] == "NONE"
    verify_writer_continues(cluster, gateway, SMB_WRITER_SCRIPT)
