"""What reads, walks and repeated lookups cost in requests, on real mounts."""

import contextlib
import json
import mmap
import os
import random
import subprocess

from local_cluster import run_wutong, wait_until
from posix_support import KIB, MIB


def get_fetched_bytes(counters):
    return (counters["cache_replica_received_bytes_total"]
            + counters["cache_peer_received_bytes_total"])


def create_library(directory, file_count):
    directory.mkdir()
    for index in range(file_count):
        (directory / f"map{index}.tx").write_bytes(os.urandom(20 * KIB))
    (directory / "latest").symlink_to("map0.tx")


def pin_cached_pages(stack, path):
    """Reads `path` into a pipe that lasts as long as `stack`, and returns the byte count.

    The pipe's reference keeps the kernel from reclaiming a page, but not from invalidating it.
    """
    read_end, write_end = os.pipe()
    stack.callback(os.close, read_end)
    with open(path, "rb") as file, open(write_end, "wb"):
        return os.splice(file.fileno(), write_end, MIB)


def test_warm_calls_send_no_message_and_see_changes_at_once(cluster):
    writer, reader = cluster.mounts[0] / "library", cluster.mounts[1] / "library"
    create_library(writer, 200)

    def load_library(count_bytes=lambda path: len(path.read_bytes())):
        for name in os.listdir(reader):
            assert count_bytes(reader / name) == (reader / name).stat().st_size
            assert not (reader / f"{name}.absent").exists()
        assert os.readlink(reader / "latest") == "map0.tx"

    cold = cluster.measure_counters(1, load_library)
    with contextlib.ExitStack() as stack:
        load_library(lambda path: pin_cached_pages(stack, path))
        warm = cluster.measure_counters(1, load_library)
    assert cold["lock_client_messages_total"] > 200 and get_fetched_bytes(cold) >= 200 * 20 * KIB
    assert warm["lock_client_messages_total"] == 0 and get_fetched_bytes(warm) == 0
    assert warm["fuse_read_requests_total"] == 0

    (writer / "map1.tx.absent").touch()
    (writer / "map2.tx").unlink()
    (writer / "map3.tx").write_bytes(b"new")
    assert sorted(os.listdir(reader)) == sorted(os.listdir(writer))
    assert (reader / "map1.tx.absent").exists() and not (reader / "map2.tx").exists()
    assert (reader / "map3.tx").read_bytes() == b"new"


def test_only_walks_prefetch_inodes(cluster):
    create_library(cluster.mounts[0] / "library", 300)
    for index, command, expects_prefetch in [(1, ["ls", "--color=never"], False),
                                             (1, ["ls", "-l"], True), (2, ["du"], True),
                                             (2, ["rm", "-r"], True)]:
        command = [*command, cluster.mounts[index] / "library"]
        counters = cluster.measure_counters(index, lambda: subprocess.run(
            command, stdout=subprocess.DEVNULL, check=True, timeout=60))
        count = counters["fs_prefetched_inodes_total"]
        assert count > 280 if expects_prefetch else count == 0, command


def test_playback_of_two_frames_prefetches_the_next(cluster):
    frames = [os.urandom(2 * MIB) for _ in range(3)]
    for number, frame in enumerate(frames, 999):
        (cluster.mounts[0] / f"beauty.{number:04}.exr").write_bytes(frame)
    paths = sorted(cluster.mounts[1].glob("beauty.*"))

    def count_fetched_bytes():
        return get_fetched_bytes(cluster.get_metrics(1))

    assert paths[0].read_bytes() == frames[0]
    assert count_fetched_bytes() < 4 * MIB
    assert paths[1].read_bytes() == frames[1]
    wait_until(lambda: count_fetched_bytes() >= 6 * MIB)
    (cluster.mounts[0] / paths[2].name).write_bytes(frames[0])
    assert paths[2].read_bytes() == frames[0]


def test_tiles_fetch_little_and_sequential_reads_fetch_once(cluster):
    contents = os.urandom(70 * MIB + 5)
    (cluster.mounts[0] / "texture").write_bytes(contents)

    def read_tiles():
        with open(cluster.mounts[1] / "texture", "rb", buffering=0) as file:
            for offset in random.sample(range(MIB, 70 * MIB, MIB), 50):
                offset += random.randrange(0, MIB // 2, 64 * KIB)
                assert os.pread(file.fileno(), 64 * KIB, offset) == contents[offset:][:64 * KIB]

    def read_whole_file():
        assert (cluster.mounts[2] / "texture").read_bytes() == contents

    assert get_fetched_bytes(cluster.measure_counters(1, read_tiles)) <= 2 * 50 * 64 * KIB
    counters = cluster.measure_counters(2, read_whole_file)
    assert len(contents) <= get_fetched_bytes(counters) <= len(contents) + MIB
    assert counters["cache_prefetched_bytes_total"] > 60 * MIB


def test_cold_read_uses_peers_unless_disabled(create_cluster):
    for is_cooperative in (True, False):
        cluster = create_cluster(6, settings={"uses_cooperative_cache": is_cooperative})
        report = json.loads(run_wutong("bench", "cold-read", "--max-mib", 32, "--mounts",
                                       ",".join(map(str, cluster.mounts))).stdout)
        assert report["all_readers_seconds"] > 0
        peer_bytes = sum(cluster.get_metrics(index)["cache_peer_received_bytes_total"]
                         for index in range(6))
        assert (peer_bytes > 0) == is_cooperative


def test_scattered_reads_of_mapping_fetch_a_tenth_of_its_file(cluster):
    contents = os.urandom(MIB) * 64
    (cluster.mounts[0] / "layer").write_bytes(contents)

    def read_scattered_bytes():
        with (open(cluster.mounts[1] / "layer", "rb") as file,
              mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping):
            for offset in random.Random(0).sample(range(len(contents)), 16):
                assert mapping[offset] == contents[offset]

    assert get_fetched_bytes(cluster.measure_counters(1, read_scattered_bytes)) < len(contents) / 10
