"""With the files of packaging/gateways, NFS and SMB clients see a peer's changes at once."""

import contextlib
import errno
import fcntl
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_support import (SMB_CLIENT_COMMAND, Gateway, crash_node, fence_node, get_nfs_url,
                             restart_node, start_ganesha, start_samba)
from local_cluster import wait_until
from posix_support import get_errno, requires_root
from remote_interpreter import RemoteInterpreter

pytestmark = requires_root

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

LOCK_QUEUE = ("fcntl.fcntl(locked := open('queue', 'r+b'), fcntl.F_OFD_SETLK,"
              " struct.pack('hhqqi', fcntl.F_WRLCK, 0, 0, 0, 0)) and None")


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


def save_script(gateway, url):
    gateway.run_command("sh", "-ec", 'echo "#!/bin/sh" > /tmp/script; nfs-cp /tmp/script "$0"', url)


@contextlib.contextmanager
def imitate_ganesha(directory):
    """Yields the evaluator of a process in `directory` that the node takes for NFS-Ganesha."""
    with RemoteInterpreter("/dev/null") as server:
        assert server.evaluate_expression(
            "__import__('pathlib').Path('/proc/self/comm').write_text('ganesha.nfsd')"
            f" and os.chdir('{directory}')") == "None"
        yield server.evaluate_expression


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


@pytest.mark.xfail(reason="no change of a peer invalidates Ganesha's caches", strict=True,
                   raises=AssertionError)
def test_nfs_client_sees_replaced_frame_with_default_caches(cluster, gateway):
    gateway.run_command("sed", "-i", "/Attr_Expiration_Time/d; /Dir_Chunk/d",
                        "/config/ganesha.conf")
    start_ganesha(gateway, 3)
    for content in ("old", "newer"):
        publish_frame(cluster.mounts[1] / "frame", content)
        result = gateway.run_command("nfs-cat", get_nfs_url(3, "/frame"), check=False)
    assert result.stdout == "newer"


@pytest.mark.xfail(reason="Ganesha keeps the dead mount", raises=AssertionError, strict=True)
def test_nfs_client_continues_after_stop_and_start_of_node(cluster, gateway):
    publish_frame(cluster.mounts[1] / "frame", "frame")
    start_ganesha(gateway, 3)
    cluster.stop_node(0)
    cluster.start_node(0)
    cluster.mounts[0].stat()
    assert gateway.run_command("nfs-cat", get_nfs_url(3, "/frame"), check=False).stdout == "frame"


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


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_gateway_cannot_change_file_until_it_closes_its_lost_lock(create_cluster, end_lock):
    """As for NFS 3, the writes use another descriptor than the lock."""
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    local, peer = cluster.mounts[:2]
    (peer / "queue").write_bytes(b"head")
    with imitate_ganesha(local) as evaluate:
        assert evaluate("fcntl.fcntl(locked := open('queue', 'r+b'), fcntl.F_OFD_SETLK,"
                        " struct.pack('hhqqi', fcntl.F_WRLCK, 0, 0, 0, 0)) and None") == "None"
        end_lock(cluster)
        with open(peer / "queue", "ab") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(b" peer")
        assert evaluate("(writer := os.open('queue', os.O_WRONLY)) > 0") == "True"
        for _ in range(2):
            for change in ("os.pwrite(writer, b' work', 4)", "os.posix_fallocate(writer, 0, 99)",
                           "os.truncate('queue', 0)"):
                assert evaluate(change) == "EIO", change
            assert evaluate("open('other', 'wb', buffering=0).write(b'new')") == "3"
            cluster.restart_node(0)
        with open(local / "queue", "ab") as file:
            file.write(b" local")
        assert evaluate("locked.close()") in ("None", "EIO")
        wait_until(lambda: evaluate("os.pwrite(writer, b' work', 15)") == "5")
    assert (peer / "queue").read_bytes() == b"head peer local work"


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_gateway_writes_under_new_lock_through_its_earlier_descriptor(create_cluster, end_lock):
    """Ganesha keeps the descriptor of NFS 3 writes open for about a second."""
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    peer = cluster.mounts[1] / "queue"
    peer.touch()
    with imitate_ganesha(cluster.mounts[0]) as evaluate:
        assert evaluate(LOCK_QUEUE) == "None"
        assert evaluate("os.write(writer := os.open('queue', os.O_WRONLY), b'head'),"
                        " os.fsync(writer)") == "(4, None)"
        end_lock(cluster)
        assert evaluate("locked.close()") == "EIO"
        assert evaluate(LOCK_QUEUE) == "None"
        assert evaluate("os.write(writer, b' work'), os.fsync(writer), os.close(writer),"
                        " locked.close()") == "(5, None, None, None)"
    assert peer.rename(peer.with_name("published")).read_bytes() == b"head work"


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_gateway_publishes_no_file_whose_change_a_lost_lock_has_failed(create_cluster, end_lock):
    """An NFS client reads a page before it changes a part of it."""
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    local, peer = cluster.mounts[:2]
    calls = {"read": "os.pread(files['read'].fileno(), 4096, 0)",
             "written": "os.write(os.open('written', os.O_WRONLY), b'x')",
             "extended": "os.truncate('extended', 9)", "idle": "os.chmod('idle', 0o600)"}
    with imitate_ganesha(local) as evaluate:
        evaluate("(files := {})")
        for name in calls:
            (peer / name).write_bytes(b"head")
            assert evaluate(LOCK_QUEUE.replace("queue", name)
                            + f" or files.update({name}=locked)") == "None"
        end_lock(cluster)
        assert [evaluate(call) for call in calls.values()] == ["EIO"] * len(calls)
    assert [name for name in calls if get_errno(os.rename, peer / name, peer / "frame") != errno.EIO
            ] == ["idle"]


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_gateway_cannot_change_journal_of_database_whose_lock_it_has_lost(create_cluster, end_lock):
    """SQLite's next user would roll the database back to the pages in such a journal."""
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    peer = cluster.mounts[1]
    for name in ("queue", "other"):
        (peer / name).touch()
    with imitate_ganesha(cluster.mounts[0]) as evaluate:
        assert evaluate(LOCK_QUEUE) == "None"
        end_lock(cluster)
        assert evaluate("os.open('queue-journal', os.O_WRONLY | os.O_CREAT)") == "EIO"
        for name in ("queue-journal", "queue-wal"):
            (peer / name).write_bytes(b"peer")
            for change in (f"os.write(os.open('{name}', os.O_WRONLY), b'work')",
                           f"os.open('{name}', os.O_WRONLY | os.O_TRUNC)",
                           f"os.truncate('{name}', 0)", f"os.unlink('{name}')"):
                assert evaluate(change) == "EIO", change
            assert (peer / name).read_bytes() == b"peer"
        assert evaluate("os.stat('queue').st_size") == "0"  # After a crash, no name is cached.
        assert evaluate("open('other-journal', 'wb', buffering=0).write(b'new')") == "3"
        assert evaluate("locked.close()") in ("None", "EIO")
        wait_until(lambda: evaluate("os.unlink('queue-journal')") == "None")


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_gateway_cannot_change_database_whose_wal_index_lock_it_has_lost(create_cluster, end_lock):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    for name in ("queue", "queue-wal", "queue-shm"):
        (cluster.mounts[1] / name).touch()
    with imitate_ganesha(cluster.mounts[0]) as evaluate:
        assert evaluate(LOCK_QUEUE.replace("queue", "queue-shm")) == "None"
        end_lock(cluster)
        assert evaluate("os.stat('queue-shm').st_size") == "0"
        for name in ("queue", "queue-wal"):
            assert evaluate(f"os.write(os.open('{name}', os.O_WRONLY), b'work')") == "EIO"


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_gateway_cannot_replace_file_whose_lock_it_has_lost(create_cluster, end_lock):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    peer = cluster.mounts[1]
    for name in ("queue", "update"):
        (peer / name).touch()
    with imitate_ganesha(cluster.mounts[0]) as evaluate:
        assert evaluate(LOCK_QUEUE) == "None"
        end_lock(cluster)
        (peer / "queue").write_bytes(b"peer")
        assert evaluate("os.rename('update', 'queue')") == "EIO"
        assert evaluate("os.rename('update', 'other')") == "None"
    assert (peer / "queue").read_bytes() == b"peer"


@pytest.mark.xfail(reason="a request names no client", raises=AssertionError, strict=True)
def test_gateway_cannot_change_file_that_its_lost_lock_has_guarded(cluster):
    for name in ("queue", "guarded"):
        (cluster.mounts[1] / name).touch()
    with imitate_ganesha(cluster.mounts[0]) as evaluate:
        evaluate(LOCK_QUEUE)
        fence_node(cluster)
        assert evaluate("os.write(os.open('guarded', os.O_WRONLY), b'work')") == "EIO"


@pytest.mark.xfail(reason="an NFS 3 READ names no lock", raises=AssertionError, strict=True)
def test_gateway_cannot_read_file_under_lost_shared_lock(cluster):
    (cluster.mounts[1] / "queue").write_bytes(b"old")
    with imitate_ganesha(cluster.mounts[0]) as evaluate:
        evaluate("fcntl.fcntl(locked := open('queue', 'rb'), fcntl.F_OFD_SETLK,"
                 " struct.pack('hhqqi', fcntl.F_RDLCK, 0, 0, 0, 0))")
        fence_node(cluster)
        with open(cluster.mounts[1] / "queue", "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(b"new")
        assert evaluate("os.read(os.open('queue', os.O_RDONLY), 3)") == "EIO"


@pytest.mark.parametrize("replace_process", [restart_node, crash_node])
def test_listing_of_gateway_outlasts_process_of_node(create_cluster, replace_process):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    local, peer = (mount / "shot" for mount in cluster.mounts[:2])
    peer.mkdir()
    for name in ("removed", "kept"):
        (peer / name).write_bytes(b"frame")
    (peer / "link").symlink_to("kept")
    with imitate_ganesha(local) as evaluate:
        assert evaluate("bool(next(listing := os.scandir()))") == "True"
        assert evaluate("os.lstat('link').st_size") == "4"
        replace_process(cluster)
        for name in ("removed", "link"):
            (peer / name).unlink()
        assert evaluate("os.readlink('link', dir_fd=os.open('.', os.O_PATH))") == "'.'"
        assert evaluate("[os.stat(name).st_size for name in ('removed', 'kept')]") == "[0, 5]"
        assert not (local / "removed").exists()
        assert evaluate("len(list(listing))") == "2"
        wait_until(lambda: evaluate("os.stat('removed')") == "ENOENT")


def test_gateway_can_read_each_link_that_it_has_listed(cluster):
    """Ganesha's buffer for the target has the size from its earlier lstat."""
    local, peer = (mount / "shot" for mount in cluster.mounts[:2])
    peer.mkdir()
    names = ("removed", "longer", "regular", "kept")
    for name in names:
        (peer / name).symlink_to("v9")
    with imitate_ganesha(local) as evaluate:
        read_links = f"[os.readlink(name, dir_fd=directory) for name in {names}"
        assert evaluate("(directory := os.open('.', os.O_PATH)) > 0") == "True"
        assert evaluate("bool(next(listing := os.scandir()))") == "True"
        assert evaluate(f"{{os.lstat(name).st_size for name in {names}}}") == "{2}"
        for name in names[:3]:
            (peer / name).unlink()
        (peer / "longer").symlink_to("v10")
        (peer / "regular").touch()
        for _ in range(2):  # The first lookup of an inode gets no entry timeout.
            assert evaluate(f"[os.lstat(name).st_size for name in {names[1:3]}]") == "[3, 0]"
        assert evaluate(f"{read_links}]") == "['.', '.', '.', 'v9']"
        assert os.readlink(local / "longer") == "v10"
        assert evaluate("listing.close()") == "None"
        wait_until(lambda: evaluate(f"{read_links}[1::2]]") == "['v10', 'v9']")


def test_name_that_gateway_has_listed_stays_until_it_closes_the_directory(cluster):
    local, peer = (mount / "shot" for mount in cluster.mounts[:2])
    peer.mkdir()
    for name in ("removed", "renamed", "kept"):
        (peer / name).write_bytes(b"frame")
    with imitate_ganesha(local) as evaluate:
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


def test_acknowledged_smb_write_survives_crash(create_cluster, local_directory):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    with contextlib.closing(Gateway(local_directory, cluster.mounts[0])) as gateway:
        start_samba(gateway)
        verify_writer_continues(cluster, gateway, SMB_WRITER_SCRIPT, interrupt=crash_node)


@pytest.mark.parametrize("version", [3, 4])
def test_acknowledged_nfs_write_survives_crash(create_cluster, local_directory, version):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    with contextlib.closing(Gateway(local_directory, cluster.mounts[0])) as gateway:
        start_ganesha(gateway, version)
        verify_writer_continues(cluster, gateway, NFS_WRITER_SCRIPT, str(version),
                                interrupt=crash_node)


def test_smb_client_sees_changes_of_peer_and_gets_no_oplock(cluster, gateway):
    client = SMB_CLIENT_COMMAND
    start_samba(gateway)
    verify_changes_are_visible(
        cluster.mounts[1], lambda name: gateway.run_command(*client, f"get {name} -").stdout,
        lambda: gateway.run_command(*client, "ls").stdout)
    open_files = gateway.run_command("/usr/bin/python3", "-c", OPLOCK_SCRIPT).stdout
    (row,) = (line.split() for line in open_files.splitlines() if "frame.1" in line)
    assert row[row.index("/farm") - 1] == "NONE"
    verify_writer_continues(cluster, gateway, SMB_WRITER_SCRIPT)
