"""Each way to request durability keeps its data when the node is killed right after the call.

Each request runs on a node of its own, and leaves its descriptor open: a close would flush too.
docs/write-back.md lists the requests.
"""

import contextlib
import ctypes
import functools
import mmap
import os

import pytest

import asynchronous_io
from conftest import manage_clusters
from posix_support import call_libc, libc, write_without_closing

CONTENTS = bytes(range(256)) * 128
MS_NOSUID, MS_NODEV, MS_SYNCHRONOUS, MS_REMOUNT = 2, 4, 16, 32
MSYNC_SYNC = 4
STORAGE_NODE_COUNT = 3


def create_file(path, flags=0):
    return os.open(path, os.O_CREAT | os.O_RDWR | flags)


def write_with_flags(path, _peer_path, open_flags=0, write_flags=0):
    descriptor = create_file(path, open_flags)
    assert os.pwritev(descriptor, [CONTENTS], 0, write_flags) == len(CONTENTS)


def write_and_call(function, path, _peer_path):
    assert not function(write_without_closing(path, CONTENTS))


def write_asynchronously(run_request, opcode, open_flags, path, _peer_path):
    descriptor = create_file(path, open_flags)
    assert run_request(opcode, descriptor, CONTENTS, os.RWF_DSYNC) == len(CONTENTS)


def fsync_read_only_descriptor(path, _peer_path):
    write_without_closing(path, CONTENTS)
    os.fsync(os.open(path, os.O_RDONLY))


def fsync_on_peer(path, peer_path):
    with open(peer_path, "wb") as peer_file:
        write_without_closing(path, CONTENTS)
        os.fsync(peer_file.fileno())


def msync_mapping(path, _peer_path):
    descriptor = create_file(path)
    os.ftruncate(descriptor, len(CONTENTS))
    # The mmap module would close a duplicate of the descriptor.
    map_file = ctypes.CFUNCTYPE(ctypes.c_void_p, *[ctypes.c_long] * 6)(("mmap", libc))
    address = map_file(0, len(CONTENTS), mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    ctypes.memmove(address, CONTENTS, len(CONTENTS))
    call_libc("msync", ctypes.c_void_p(address), len(CONTENTS), MSYNC_SYNC)


def copy_to_synchronous_file(copy, path, _peer_path):
    source_path = path.with_suffix(".source")
    source_path.write_bytes(CONTENTS)
    assert copy(os.open(source_path, os.O_RDONLY), create_file(path, os.O_SYNC)) == len(CONTENTS)


def splice_through_pipe(source, target):
    pipe_reader, pipe_writer = os.pipe()
    return os.splice(pipe_reader, target, os.splice(source, pipe_writer, len(CONTENTS)))


def write_on_synchronous_mount(path, _peer_path):
    if os.geteuid() != 0:
        pytest.skip("remounting requires root")
    call_libc("mount", None, bytes(path.parent.parent), None,
              MS_REMOUNT | MS_SYNCHRONOUS | MS_NOSUID | MS_NODEV, None)
    write_without_closing(path, CONTENTS)


def create_and_sync_directory(function, path, _peer_path):
    directory = os.open(path.parent, os.O_DIRECTORY)
    create_file(path)
    function(directory)


bind = functools.partial
run_aio, run_io_uring = asynchronous_io.run_aio_request, asynchronous_io.run_io_uring_request
REQUESTS = {
    "close": bind(write_and_call, lambda descriptor: os.close(os.dup(descriptor))),
    "fsync": bind(write_and_call, os.fsync),
    "fdatasync": bind(write_and_call, os.fdatasync),
    "fsync_read_only": fsync_read_only_descriptor,
    "fsync_on_peer": fsync_on_peer,
    "directory_fsync": bind(create_and_sync_directory, os.fsync),
    "directory_fdatasync": bind(create_and_sync_directory, os.fdatasync),
    "msync": msync_mapping,
    "O_SYNC": bind(write_with_flags, open_flags=os.O_SYNC),
    "O_DSYNC": bind(write_with_flags, open_flags=os.O_DSYNC),
    "O_DSYNC_append": bind(write_with_flags, open_flags=os.O_DSYNC | os.O_APPEND),
    "RWF_SYNC": bind(write_with_flags, write_flags=os.RWF_SYNC),
    "RWF_DSYNC": bind(write_with_flags, write_flags=os.RWF_DSYNC),
    "copy_file_range": bind(copy_to_synchronous_file,
                            bind(os.copy_file_range, count=len(CONTENTS))),
    "sendfile": bind(copy_to_synchronous_file,
                     lambda source, target: os.sendfile(target, source, 0, len(CONTENTS))),
    "splice": bind(copy_to_synchronous_file, splice_through_pipe),
    "sync_mount_option": write_on_synchronous_mount,
    "aio_fsync": bind(write_and_call, bind(run_aio, asynchronous_io.IOCB_CMD_FSYNC)),
    "aio_fdatasync": bind(write_and_call, bind(run_aio, asynchronous_io.IOCB_CMD_FDSYNC)),
    "aio_direct_write": bind(write_asynchronously, run_aio, asynchronous_io.IOCB_CMD_PWRITE,
                             os.O_DIRECT),
    "io_uring_fsync": bind(write_and_call, bind(run_io_uring, asynchronous_io.IORING_OP_FSYNC)),
    "io_uring_write": bind(write_asynchronously, run_io_uring, asynchronous_io.IORING_OP_WRITE, 0),
    "syncfs": bind(write_and_call, bind(call_libc, "syncfs")),
    "sync": bind(write_and_call, lambda _: os.sync()),
}


def is_syncfs_forwarded(cluster):
    directory = os.open(cluster.mounts[0], os.O_DIRECTORY)
    call_libc("syncfs", directory)
    os.close(directory)
    return cluster.get_metrics(0)["fuse_syncfs_requests_total"] > 0


@contextlib.contextmanager
def close_new_descriptors():
    earlier_descriptors = set(os.listdir("/proc/self/fd"))
    # The listing's own descriptor number is free again, and is the next to be used.
    placeholder = os.open("/", os.O_PATH)
    try:
        yield
    finally:
        for descriptor in set(os.listdir("/proc/self/fd")) - earlier_descriptors:
            with contextlib.suppress(OSError):
                os.close(int(descriptor))
        os.close(placeholder)


@pytest.fixture(scope="module")
def durability_cluster():
    node_count = STORAGE_NODE_COUNT + len(REQUESTS)
    settings = {f"{index}:has_disk": False for index in range(STORAGE_NODE_COUNT, node_count)}
    with contextlib.contextmanager(manage_clusters)() as start_cluster:
        yield start_cluster(node_count, settings=settings)


@pytest.mark.parametrize("name", REQUESTS)
def test_request_survives_kill_of_its_node(durability_cluster, name):
    cluster = durability_cluster
    if name == "sync" and not is_syncfs_forwarded(cluster):
        pytest.skip("this kernel lacks FUSE_HAS_SYNCFS")
    index = STORAGE_NODE_COUNT + list(REQUESTS).index(name)
    path, peer_path = (cluster.mounts[node] / name / "file" for node in (index, 0))
    peer_path.parent.mkdir()
    with close_new_descriptors():
        REQUESTS[name](path, peer_path)
        cluster.kill_nodes(index)
    assert peer_path.read_bytes() == (b"" if name.startswith("directory") else CONTENTS)
