"""A real node is paused for 20 s with unacknowledged writes, is fenced, and then sends them."""

import errno
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from campaign.client_processes import join_processes, start_process
from local_cluster import publish_files, verify_files, wait_until
from namespace_cluster import NamespaceCluster
from posix_support import requires_root, write_without_closing

NODE_COUNT = 4
PAUSED_NODE = 3
PEERS = range(3)
PAUSE_SECONDS = 20
ALL_KINDS = {"data", "log", "metadata"}
WRITE_BACK_SECONDS = 0.4  # Twice the delay after which logged metadata is written home.
PIECE_SIZE = 4096
PIECE_OFFSETS = range(0, 520 << 20, 1 << 20)


def sum_peer_metric(cluster, name):
    return sum(cluster.get_metrics(index).get(name, 0) for index in PEERS)


def list_rejected_kinds(cluster):
    """Returns the kinds of write that the peers have rejected because their sender was fenced."""
    # The total is read first, so that a concurrent rejection cannot count as one of metadata.
    total_count = sum_peer_metric(cluster, "block_fenced_writes_rejected_total")
    counts = {kind: sum_peer_metric(cluster, f"block_fenced_{kind}_writes_rejected_total")
              for kind in ("data", "log")}
    counts["metadata"] = total_count - sum(counts.values())
    return {kind for kind, count in counts.items() if count > 0}


def count_outdated_writes(cluster):
    """The peers check the versions of a write only after they have accepted its sender."""
    return sum_peer_metric(cluster, "block_below_floor_writes_rejected_total")


def write_pieces(descriptor, piece):
    """Buffers over 2 MiB, which starts an upload with one small block write per piece."""
    for offset in PIECE_OFFSETS:
        os.pwrite(descriptor, piece, offset)


def isolate_and_resume_node(cluster, barrier, expected_kinds):
    """Isolates the node, and later resumes it so that it retries its unacknowledged writes."""
    controller = cluster.get_active_controller()
    barrier.wait()
    cluster.partition_nodes([PAUSED_NODE], PEERS)
    try:
        barrier.wait()
        barrier.wait()  # The pause has ended, and the node's connections have timed out.
        # Without the active controller, the node cannot learn of its fence. A relay would open a
        # new connection to that controller.
        cluster.drop_new_connections(controller)
        cluster.heal_network(set(range(NODE_COUNT)) - {controller})
        assert list_rejected_kinds(cluster) == set()
        cluster.resume_node(PAUSED_NODE)
        wait_until(lambda: list_rejected_kinds(cluster) >= expected_kinds
                   or count_outdated_writes(cluster) > 0)
        assert count_outdated_writes(cluster) == 0, "a stale write has passed the fence"
    finally:
        cluster.heal_network()


def check_woken_node(create_cluster, has_disk, expected_kinds):
    cluster = create_cluster(NODE_COUNT, NamespaceCluster,
                             settings={f"{PAUSED_NODE}:has_disk": has_disk})
    peer, paused = cluster.mounts[0], cluster.mounts[PAUSED_NODE]
    # Until the node resumes, this process starts no other: the child would flush the open files.
    barrier = multiprocessing.Barrier(2, timeout=120)
    fault_process = start_process(isolate_and_resume_node, cluster, barrier, expected_kinds)
    for name in ("unchanged", "changed", "read"):
        (paused / name).write_bytes(b"old")
    contents = os.urandom(3 << 20)
    piece = contents[:PIECE_SIZE]
    reader = os.open(paused / "read", os.O_RDONLY)
    uploading = os.open(paused / "uploading", os.O_CREAT | os.O_WRONLY)
    # Reserves addresses in every group, so that the second upload does not wait for the log.
    write_pieces(uploading, bytes(PIECE_SIZE))
    os.fsync(uploading)
    unchanged, changed, created = (write_without_closing(paused / name, contents[:-1])
                                   for name in ("unchanged", "changed", "created"))
    files = publish_files(paused, "earlier")
    time.sleep(WRITE_BACK_SECONDS)  # So that the next change starts a whole write-back delay.
    files |= publish_files(paused, "last")
    for descriptor in (unchanged, changed, created):
        os.write(descriptor, contents[-1:])
    os.pwrite(uploading, piece, 0)  # Only the first write after a flush waits for the log.

    # A short pause, so that the last entries and inodes are not written home before the partition.
    cluster.pause_node(PAUSED_NODE)
    with ThreadPoolExecutor(1) as pool:
        try:
            barrier.wait()
            barrier.wait()  # The node is isolated, so its next writes stay unacknowledged.
            cluster.resume_node(PAUSED_NODE)
            creation = pool.submit(os.mkdir, paused / "directory")
            write_pieces(uploading, piece)
            time.sleep(WRITE_BACK_SECONDS)
            cluster.pause_node(PAUSED_NODE)
            resume_time = time.monotonic() + PAUSE_SECONDS

            verify_files(peer, files)
            committed_contents = (peer / "unchanged").read_bytes()
            assert committed_contents == b"old" or contents.startswith(committed_contents)
            for name in [*files, "changed"]:
                files[name] = os.urandom(100)
                (peer / name).write_bytes(files[name])
            time.sleep(max(0, resume_time - time.monotonic()))
            assert not creation.done() and not (peer / "directory").exists()
            barrier.wait()
            join_processes([fault_process], timeout=180)
        finally:
            barrier.abort()
            cluster.resume_node(PAUSED_NODE)
    creation.result()

    os.close(uploading)
    os.close(unchanged)
    os.close(created)
    with pytest.raises(OSError) as failure:
        os.close(changed)
    assert failure.value.errno == errno.EIO
    assert os.read(reader, 10) == b"old"
    os.close(reader)
    assert 'close failed: path="/changed"' in cluster.read_log(PAUSED_NODE)
    cluster.wait_for_recovery()
    for mount in (peer, paused):
        verify_files(mount, files | {"unchanged": contents, "created": contents})
        assert (mount / "directory").is_dir()
        with open(mount / "uploading", "rb") as file:
            assert all(os.pread(file.fileno(), PIECE_SIZE, offset) == piece
                       for offset in PIECE_OFFSETS)
    cluster.check_file_system()


# A node with a disk sends its log and its inodes to one peer, which can be the active controller
# that it must not reach. A diskless node sends every write to two peers.
@requires_root
@pytest.mark.parametrize("has_disk,expected_kinds", [(True, {"data"}), (False, ALL_KINDS)],
                         ids=["with_disk", "diskless"])
def test_node_that_wakes_after_its_fence_changes_nothing_that_peers_wrote(
        create_cluster, has_disk, expected_kinds):
    check_woken_node(create_cluster, has_disk, expected_kinds)
