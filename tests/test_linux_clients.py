"""Linux's own NFS and SMB clients use the shipped gateways through a crash and a pause."""

import contextlib
import fcntl
import os

import pytest

from gateway_support import Gateway, crash_node, fence_node, start_ganesha, start_samba
from linux_client import LinuxClient
from local_cluster import wait_until
from posix_support import requires_root

pytestmark = [requires_root, pytest.mark.skipif(os.environ.get("WUTONG_FULL_SIZE") != "1",
                                                reason="boots an emulated machine for each test")]

SAVED_FILE_COUNT = 40_000  # Exceeds a node's limit of writable descriptors.
BATCH_SIZE = 200


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(settings={"crash_timeout_seconds": 600})


@pytest.fixture(params=["nfs3", "nfs4", "smb"])
def evaluate(request, cluster, local_directory, tmp_path):
    """Evaluates an expression on a client of the gateway on node 0."""
    cluster.mounts[1].chmod(0o777)
    with contextlib.closing(Gateway(local_directory, cluster.mounts[0])) as gateway:
        if request.param == "smb":
            start_samba(gateway)
        else:
            start_ganesha(gateway, 3)
            gateway.run_command("sh", "-ec", "mkdir /var/lib/nfs/sm /var/lib/nfs/sm.bak;"
                                             "rpc.statd --no-notify >/dev/null")
        with LinuxClient(gateway, request.param, tmp_path) as client:
            yield client.evaluate_expression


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


def test_client_saves_many_files(cluster, evaluate):
    for batch in range(SAVED_FILE_COUNT // BATCH_SIZE):
        directory = cluster.mounts[1] / str(batch)
        directory.mkdir()
        directory.chmod(0o777)  # Samba does not take a guest for the owner of its own directory.
        assert evaluate(
            f"all(__import__('pathlib').Path(f'{batch}/{{index}}')"
            f".write_text(f'{batch} {{index}}') for index in range({BATCH_SIZE}))") == "True"
    for batch in range(SAVED_FILE_COUNT // BATCH_SIZE):
        for index in range(BATCH_SIZE):
            assert (cluster.mounts[1] / f"{batch}/{index}").read_text() == f"{batch} {index}"
