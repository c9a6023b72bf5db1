"""Linux's own NFS and SMB clients use the shipped gateways through a crash and a pause."""

import contextlib
import fcntl
import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_support import Gateway, crash_node, fence_node, start_ganesha, start_samba
from linux_client import LinuxClient
from local_cluster import wait_until
from posix_support import requires_root

pytestmark = [requires_root, pytest.mark.skipif(os.environ.get("WUTONG_FULL_SIZE") != "1",
                                                reason="boots an emulated machine for each test")]

# Ganesha's share exceeds a node's limit of 32,768 writable descriptors.
SAVED_FILE_COUNTS = {"nfs3": 17_000, "nfs4": 17_000, "smb": 6_000}
BATCH_SIZE = 200


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(settings={"crash_timeout_seconds": 600})


@pytest.fixture
def start_client(cluster, local_directory, tmp_path):
    """Returns a function that starts a client of the gateway on node 0."""
    cluster.mounts[1].chmod(0o777)
    with contextlib.ExitStack() as stack:
        gateway = stack.enter_context(
            contextlib.closing(Gateway(local_directory, cluster.mounts[0])))
        start_samba(gateway)
        start_ganesha(gateway, 3)
        gateway.run_command("sh", "-ec", "mkdir /var/lib/nfs/sm /var/lib/nfs/sm.bak;"
                                         "rpc.statd --no-notify >/dev/null")
        yield lambda protocol: stack.enter_context(
            LinuxClient(gateway, protocol, tmp_path / protocol))


@pytest.fixture(params=list(SAVED_FILE_COUNTS))
def evaluate(request, start_client):
    return start_client(request.param).evaluate_expression


def create_shared_file(path, content):
    path.write_bytes(content)
    path.chmod(0o666)


@pytest.mark.parametrize("interrupt", [fence_node, crash_node])
def test_successful_close_confirms_saved_file(cluster, evaluate, interrupt):
    path = cluster.mounts[1] / "scene"
    create_shared_file(path, b"old")
    assert evaluate("os.write(scene := os.open('scene', os.O_WRONLY | os.O_TRUNC), bytes(60000))"
                    ) == "60000"
    assert evaluate("os.stat('scene').st_size") == "60000"  # Sends the write to the gateway.
    interrupt(cluster)
    result = evaluate("os.close(scene)")
    assert result == "EIO" or (result, path.read_bytes()) == ("None", bytes(60000))


@pytest.mark.xfail(reason="`sync always` omits server-side copies", raises=AssertionError,
                   strict=True)
def test_successful_close_confirms_copy_within_share(cluster, start_client):
    evaluate = start_client("smb").evaluate_expression
    create_shared_file(cluster.mounts[1] / "source", bytes(100000))
    evaluate("os.copy_file_range(os.open('source', os.O_RDONLY),"
             " copy := os.open('copy', os.O_WRONLY | os.O_CREAT), 100000)")
    crash_node(cluster)
    assert (evaluate("os.close(copy)") == "EIO"
            or (cluster.mounts[1] / "copy").read_bytes() == bytes(100000))


def test_successful_close_confirms_final_size(cluster, evaluate):
    """cp ends a sparse file in this way."""
    path = cluster.mounts[1] / "scene"
    create_shared_file(path, b"old")
    assert evaluate("os.write(scene := os.open('scene', os.O_WRONLY), b'new')") == "3"
    assert evaluate("os.ftruncate(scene, 60000)") == "None"
    crash_node(cluster)
    result = evaluate("os.close(scene)")
    assert result == "EIO" or (result, path.read_bytes()) == ("None", b"new".ljust(60000, b"\0"))


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_client_that_has_lost_its_lock_keeps_record_of_peer(cluster, evaluate, end_lock):
    path = cluster.mounts[1] / "queue"
    create_shared_file(path, b"head")
    assert evaluate("fcntl.lockf(queue := os.open('queue', os.O_RDWR), fcntl.LOCK_EX)") == "None"
    end_lock(cluster)
    with open(path, "ab") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(b" peer")
    results = [evaluate(call) for call in (
        "os.pwrite(queue, b' work', 4)", "os.fsync(queue)", "os.close(queue)")]
    assert results[:2] != ["5", "None"]
    assert path.read_bytes() == b"head peer"
    wait_until(lambda: evaluate("os.truncate('queue', 4)") == "None")
    assert path.read_bytes() == b"head"


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_client_writes_as_soon_as_it_has_locked_again(cluster, evaluate, end_lock):
    path = cluster.mounts[1] / "queue"
    create_shared_file(path, b"")
    lock = "fcntl.lockf(queue := os.open('queue', os.O_RDWR), fcntl.LOCK_EX)"
    assert evaluate(f"{lock}, os.write(queue, b'head'), os.fsync(queue)") == "(None, 4, None)"
    end_lock(cluster)
    evaluate("os.close(queue)")
    assert evaluate(f"{lock}, os.pwrite(queue, b' work', 4), os.close(queue)") == "(None, 5, None)"
    assert path.rename(path.with_name("published")).read_bytes() == b"head work"


@pytest.mark.parametrize("end_lock", [fence_node, crash_node])
def test_client_that_has_lost_its_lock_publishes_no_partial_file(cluster, evaluate, end_lock):
    create_shared_file(cluster.mounts[1] / "partial", b"head")
    assert evaluate("fcntl.lockf(file := os.open('partial', os.O_RDWR), fcntl.LOCK_EX)") == "None"
    end_lock(cluster)
    for call in ("os.pwrite(file, b' tail', 4)", "os.close(file)"):
        evaluate(call)
    assert (evaluate("os.rename('partial', 'frame')") == "EIO"
            or (cluster.mounts[1] / "frame").read_bytes() == b"head tail")


def test_clients_save_many_files(cluster, start_client):
    clients = {protocol: start_client(protocol) for protocol in SAVED_FILE_COUNTS}

    def save_files(protocol):
        evaluate = clients[protocol].evaluate_expression
        assert evaluate("bool(pool := __import__('concurrent.futures').futures"
                        ".ThreadPoolExecutor(4))") == "True"
        names = [f"{protocol}.{index}"
                 for index in range(SAVED_FILE_COUNTS[protocol] // BATCH_SIZE)]
        for name in names:
            (cluster.mounts[1] / name).mkdir()
            # Samba does not take a guest for the owner of a directory that it has made.
            (cluster.mounts[1] / name).chmod(0o777)
            assert evaluate(
                "all(pool.map(lambda path: __import__('pathlib').Path(path).write_text(path),"
                f" (f'{name}/{{index}}' for index in range({BATCH_SIZE}))))") == "True"
        return [f"{name}/{index}" for name in names for index in range(BATCH_SIZE)]

    with ThreadPoolExecutor(len(clients)) as executor:
        for path in itertools.chain.from_iterable(executor.map(save_files, clients)):
            assert (cluster.mounts[1] / path).read_text() == path
