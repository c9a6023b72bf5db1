"""Usage: loaded_image.py NAME

Writes tests/images/under-load/NAME.tar.xz: a four-node cluster whose nodes were killed while 16
threads published and deleted files, and a manifest of the calls that had returned. Node 3 dies
first, so the image also has degraded groups and substitutes. From format 4 on, it has a quota, and
a snapshot that was taken under that load. Run it as root, with WUTONG_BINARY set to the release.
"""

import contextlib
import itertools
import os
import random
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_image import IMAGE_DIRECTORY, archive_cluster, generate_contents, write_file
from local_cluster import LocalCluster, run_wutong, wait_until
from posix_support import run_in_parallel

LOADED_IMAGE_DIRECTORY = IMAGE_DIRECTORY / "under-load"
NODE_COUNT = 4
MAX_STRIPE_COUNT = 256
FRAME_SIZES = (0, 300, 300, 5000, 5000, 9000, 9000, 20_000, 70_000, 70_000)
LARGE_FRAME_SIZES = (600_000, 2_300_000)
SPARSE_OFFSETS = (70 << 20, 200 << 20, 300 << 30)
SPARSE_PIECE_SIZE = 20_000
SNAPSHOT_NAME = "monday"
QUOTA_FILE_LIMIT = 100_000


def consume_ranges(cluster):
    """Stripes directories until every group has used 2^36 block numbers, so that later inodes get
    numbers that do not fit in 53 bits."""
    def count_striped_directories():
        return sum(cluster.get_metrics(index).get("fs_directories_striped_total", 0)
                   for index in range(NODE_COUNT))

    paths = [mount / "ranges" / mount.name for mount in cluster.mounts]
    while count_striped_directories() * MAX_STRIPE_COUNT < 4400 * 16 * NODE_COUNT:
        for _ in range(20):
            paths[0].parent.mkdir()
            run_in_parallel(Path.touch, paths)
            shutil.rmtree(paths[0].parent)


def publish_until_error(mount, writer_index, manifest):
    """A frame's name ends in its size, so that a frame that is not in `manifest` is verifiable."""
    generator = random.Random(writer_index)
    paths = []
    with contextlib.suppress(OSError):
        for index in itertools.count():
            size = generator.choice(LARGE_FRAME_SIZES if index % 90 == 40 else FRAME_SIZES)
            directory = "shared" if index % 2 else f"shot-{writer_index}-{index // 50}"
            path = Path(directory, f"frame.{writer_index}.{index}.{size}")
            (mount / directory).mkdir(exist_ok=True)
            (mount / f"{path}.part").write_bytes(generate_contents(path.name, size))
            (mount / f"{path}.part").rename(mount / path)
            manifest["published"].add(str(path))
            paths.append(str(path))
            if index % 3 == 0:
                removed_path = paths.pop(generator.randrange(len(paths)))
                manifest["published"].remove(removed_path)
                (mount / removed_path).unlink()
                manifest["removed"].add(removed_path)


def create_snapshot(mount, manifest):
    """Returns a manifest of the frames that no call changed while the snapshot was taken."""
    published_paths, removed_paths = set(manifest["published"]), set(manifest["removed"])
    run_wutong("snapshot", "create", mount, SNAPSHOT_NAME)
    return {"published": sorted(published_paths & set(manifest["published"])),
            "removed": sorted(removed_paths)}


def write_image(image_path, directory):
    manifest = {"published": set(), "removed": set()}
    cluster = LocalCluster(directory, NODE_COUNT, disk_size="128M",
                           settings={"memory_budget": "64M", "web_address": ""})
    try:
        cluster.start(f"stripe_count={MAX_STRIPE_COUNT}")
        (cluster.mounts[0] / "sparse").touch()
        for offset in SPARSE_OFFSETS:
            write_file(cluster.mounts[0] / "sparse", SPARSE_PIECE_SIZE, offset)
        consume_ranges(cluster)
        cluster.stop()
        cluster.start("stripe_count=16")
        (cluster.mounts[0] / "shared").mkdir()
        run_wutong("quota", "set", cluster.mounts[0] / "shared", "--files", QUOTA_FILE_LIMIT)
        orphan = (cluster.mounts[2] / "orphan").open("wb", buffering=0)
        orphan.write(generate_contents("orphan", 3 << 20))
        (cluster.mounts[2] / "orphan").unlink()

        with contextlib.suppress(OSError), orphan, ThreadPoolExecutor(16) as executor:
            for index in range(16):
                executor.submit(publish_until_error, cluster.mounts[index % NODE_COUNT], index,
                                manifest)
            try:
                wait_until(lambda: len(manifest["published"]) > 200, interval=0.001)
                snapshot_manifest = create_snapshot(cluster.mounts[1], manifest)
                wait_until(lambda: len(manifest["published"]) > 500, interval=0.001)
                cluster.kill_nodes(3)
                wait_until(lambda: len(manifest["published"]) > 1000, interval=0.001)
            finally:
                cluster.kill_nodes(0, 1, 2)
    finally:
        cluster.stop()
    manifest = {key: sorted(paths) for key, paths in manifest.items()}
    archive_cluster(cluster, manifest | {"snapshot": snapshot_manifest}, image_path)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    os.umask(0o022)
    LOADED_IMAGE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="wutong-image-", dir="/var/tmp") as name:
        write_image(LOADED_IMAGE_DIRECTORY / f"{sys.argv[1]}.tar.xz", Path(name))
