"""Extreme files and callers get the right contents, within the nodes' memory budget.

WUTONG_FIRST_SEED and WUTONG_SEED_COUNT select the seeds.
"""

import ctypes
import multiprocessing
import os
import random
import resource
import threading
from pathlib import Path

import pytest

from posix_support import KIB, MIB, libc, run_in_parallel, select_size

BUDGET_MIB = 128
ALLOWANCE_MIB = 64
FIRST_SEED = int(os.environ.get("WUTONG_FIRST_SEED", 1))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("WUTONG_SEED_COUNT", 1)))
PATTERN = memoryview(random.Random(0).randbytes(3 * MIB))


def get_contents(key, size):
    """Returns up to 2 MiB that differ for each `key`."""
    start = key * 7919 % (MIB - 3)
    return PATTERN[start:start + size]


def write_pieces(path, pieces):
    """Each piece is (offset, contents)."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for offset, contents in pieces:
        assert os.pwrite(descriptor, contents, offset) == len(contents)
    os.close(descriptor)


def verify_pieces(path, pieces):
    with open(path, "rb", buffering=0) as file:
        wrong_offsets = [offset for offset, contents in pieces
                         if os.pread(file.fileno(), len(contents), offset) != bytes(contents)]
    assert wrong_offsets == []


def write_huge_file(generator, writer, reader):
    write_size = generator.randrange(256 * KIB, 2 * MIB)
    offsets = range(0, generator.randrange(400, 600) * MIB * select_size(1, 4), write_size)
    pieces = [(offset, get_contents(offset, write_size)) for offset in offsets]
    write_pieces(writer / "file", pieces)
    verify_pieces(reader / "file", pieces)


def write_sparse_file(generator, writer, reader):
    pieces = [(index * KIB, get_contents(index, generator.randrange(1, 500)))
              for index in generator.sample(range(1 << generator.randrange(28, 40)), 3000)]
    write_pieces(writer / "file", pieces)
    pieces.sort()
    verify_pieces(reader / "file", [(offset, bytes(contents) + bytes(500))
                                    for offset, contents in pieces[:-1]] + pieces[-1:])


def write_fragmented_file(generator, writer, reader):
    """Fills map pages with extents, and then changes all of them in one close."""
    stride = generator.randrange(2800, 4000)
    offsets = range(0, 100_000 * select_size(1, 5) * stride, stride)
    pieces = {offset: get_contents(offset, 8) for offset in offsets}
    write_pieces(writer / "file", pieces.items())
    changes = {offset: get_contents(offset + 1, 8) for offset in generator.sample(offsets, 200)}
    write_pieces(reader / "file", changes.items())
    verify_pieces(writer / "file", (pieces | changes).items())


def overwrite_at_random(generator, writer, reader):
    expected = bytearray(generator.randbytes(generator.randrange(100, 200) * MIB))
    (writer / "file").write_bytes(expected)
    pieces = [(generator.randrange(len(expected) - 8 * KIB),
               get_contents(index, generator.choice([1, 128, 4096, 8000])))
              for index in range(30_000)]
    write_pieces(reader / "file", pieces)
    for offset, contents in pieces:
        expected[offset:offset + len(contents)] = contents
    verify_pieces(writer / "file", [(0, expected)])


def overwrite_all_but_one_byte(generator, writer, reader):
    pieces = [(index, get_contents(index, 1000 * KIB))
              for index in range(generator.randrange(500, 800))]
    write_pieces(writer / "file", pieces)
    verify_pieces(reader / "file",
                  [(offset, contents[:1]) for offset, contents in pieces] + pieces[-1:])


def write_many_open_files(generator, writer, reader):
    sizes = generator.choices([1, 5000, 100 * KIB, MIB], [6, 6, 2, 1], k=4000)
    descriptors = [os.open(writer / str(index), os.O_CREAT | os.O_WRONLY)
                   for index in range(len(sizes))]
    for index, size in enumerate(sizes):
        os.write(descriptors[index], get_contents(index, size))
    for descriptor in descriptors:
        os.close(descriptor)
    for index, size in enumerate(sizes):
        verify_pieces(reader / str(index), [(0, get_contents(index, size))])


def write_and_read_in_many_threads(generator, writer, reader):
    indexes = range(generator.randrange(300, 400))
    barrier = threading.Barrier(len(indexes), timeout=120)

    def write_and_read(index):
        with open(writer / str(index), "wb", buffering=0) as file:
            barrier.wait()
            file.write(get_contents(index, MIB))
        with open(reader / str(index), "r+b", buffering=0) as file:
            barrier.wait()
            return file.read(MIB) == bytes(get_contents(index, MIB))

    assert all(run_in_parallel(write_and_read, indexes))


def list_in_many_threads(generator, writer, reader):
    name_length = generator.randrange(50, 250)
    names = [f"{index:0{name_length}}" for index in range(select_size(4000, 30_000))]
    run_in_parallel(lambda first: [(writer / name).touch() for name in names[first::16]], range(16))
    barrier = threading.Barrier(generator.randrange(300, 400) * select_size(1, 3), timeout=120)

    def count_entries(_):
        entries = ctypes.POINTER(ctypes.c_void_p)()
        barrier.wait()
        # Unlike os.listdir, this holds no interpreter lock, so the listings overlap.
        count = libc.scandir(bytes(reader), ctypes.byref(entries), None, None)
        free_memory = ctypes.PyDLL(None).free
        for address in entries[:count]:
            free_memory(ctypes.c_void_p(address))
        free_memory(entries)
        return count

    assert set(run_in_parallel(count_entries, range(barrier.parties))) == {len(names) + 2}
    assert sorted(os.listdir(reader)) == names


SHAPES = [write_huge_file, write_sparse_file, write_fragmented_file, overwrite_at_random,
          overwrite_all_but_one_byte, write_many_open_files, write_and_read_in_many_threads,
          list_in_many_threads]


def get_peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // KIB


@pytest.mark.parametrize("seed", SEEDS)
def test_shapes_have_right_contents_within_memory_budget(create_cluster, seed):
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    cluster = create_cluster(disk_size="8G", settings={"memory_budget": f"{BUDGET_MIB}M"})
    generator = random.Random(seed)
    for shape in generator.sample(SHAPES, len(SHAPES)):
        writer, reader = (mount / shape.__name__ for mount in generator.sample(cluster.mounts, 2))
        writer.mkdir()
        shape(generator, writer, reader)
        (writer / "file").unlink(missing_ok=True)
        peaks_mib = [get_peak_mib(cluster.get_pid(index)) for index in range(cluster.node_count)]
        assert max(peaks_mib) <= BUDGET_MIB + ALLOWANCE_MIB, f"after {shape.__name__}"
    cluster.check_file_system()


def test_file_that_is_open_through_rolling_restart_is_not_rewritten(create_cluster):
    size_mib = select_size(256, 20 * KIB)
    cluster = create_cluster(4, disk_size=select_size("2G", "24G"),
                             settings={"memory_budget": f"{BUDGET_MIB}M"})
    pieces = [(index * MIB, get_contents(index, MIB)) for index in range(size_mib)]
    barrier = multiprocessing.Barrier(2, timeout=600)

    def generate_pieces():
        yield from pieces
        barrier.wait()
        barrier.wait()

    # In its own process, because each child of the writer would flush the file.
    writer = multiprocessing.Process(target=write_pieces, daemon=True,
                                     args=(cluster.mounts[3] / "file", generate_pieces()))
    writer.start()
    barrier.wait()
    for index in range(3):
        cluster.stop_node(index)
        cluster.start_node(index)
        cluster.wait_for_recovery()
    barrier.wait()
    writer.join()
    assert writer.exitcode == 0
    assert cluster.get_metrics(3).get("fs_rewritten_bytes_total", 0) == 0
    assert get_peak_mib(cluster.get_pid(3)) <= BUDGET_MIB + ALLOWANCE_MIB
    verify_pieces(cluster.mounts[0] / "file", pieces)
