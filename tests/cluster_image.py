"""Usage: cluster_image.py NAME

Writes tests/images/NAME.tar.xz: the files of a three-node cluster that was killed while it had
unreplayed logs, and a manifest of what its file system must contain. Run it as root. The cluster's
key is part of the image, and protects nothing else.
"""

import hashlib
import json
import os
import signal
import stat
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import LocalCluster

IMAGE_DIRECTORY = Path(__file__).parent / "images"
MANIFEST_NAME = "manifest.json"
FIXED_TIME_NS = 1_700_000_000_123_456_789
# Logs, and files that a node creates again.
EXCLUDED_PATTERNS = ["log", "etcd.log", "LOG*", "pid", "admin.sock", "tls", "*.tmp", "mnt"]


def generate_contents(name, size, offset=0):
    """Every 4 KiB differ, and compress well."""
    pages = (f"{name} {start}\n".encode(errors="surrogateescape").ljust(4096, b".")
             for start in range(offset, offset + size, 4096))
    return b"".join(pages)[:size]


def write_file(path, size, offset=0):
    with path.open("r+b" if offset else "wb") as file:
        file.seek(offset)
        file.write(generate_contents(path.name, size, offset))


def create_old_files(roots):
    root = roots[0]
    for name in ("inline/nested", "striped", "recent"):
        (root / name).mkdir(parents=True)
    for size in (0, 1, 8192, 8193, 100_000, 3_500_000):
        write_file(root / f"inline/size-{size}", size)
    write_file(roots[1] / "inline/size-3500000", 5000, offset=1_040_000)
    write_file(root / "inline/truncated", 2_000_000)
    os.truncate(root / "inline/truncated", 1_100_000)
    write_file(root / "inline/sparse", 10)
    write_file(root / "inline/sparse", 20_000, offset=150 << 20)
    write_file(root / os.fsdecode(b"inline/nested/<\xff\n\xe6\xa2\xa7>"), 10)
    for index in range(200):
        write_file(roots[index % len(roots)] / f"striped/frame.{index:04}", index)
    (root / "striped/frame.0007").unlink()
    os.link(root / "inline/size-100000", root / "striped/hard-link")
    (root / "symbolic-link").symlink_to("inline/size-1")
    os.mkfifo(root / "fifo")
    write_file(root / "attributes", 10)
    os.setxattr(root / "attributes", "user.shot", b"sq010\0\xff")
    os.setxattr(root / "striped", "user.empty", b"")
    os.chown(root / "attributes", 1234, 5678)
    os.chmod(root / "attributes", 0o2755)
    os.utime(root / "attributes", ns=(FIXED_TIME_NS, FIXED_TIME_NS))
    (root / "recent").chmod(0o1777)


def create_recent_files(roots):
    for index, root in enumerate(roots):
        (root / f"striped/frame.010{index}").unlink()
        write_file(root / f"recent/partial-{index}", 50_000)
        (root / f"recent/partial-{index}").rename(root / f"striped/renamed-{index}")
        write_file(root / f"recent/last-{index}", 3000)


def describe_file(path):
    status = path.lstat()
    description = {"mode": status.st_mode, "owner": [status.st_uid, status.st_gid],
                   "has_fixed_time": status.st_mtime_ns == FIXED_TIME_NS}
    if stat.S_ISLNK(status.st_mode):
        return description | {"target": os.readlink(path)}
    if stat.S_ISREG(status.st_mode):
        with path.open("rb") as file:
            description |= {"size": status.st_size, "link_count": status.st_nlink,
                            "sha256": hashlib.file_digest(file, "sha256").hexdigest()}
    return description | {"attributes": {name: os.getxattr(path, name).hex()
                                         for name in os.listxattr(path) if name[:5] == "user."}}


def describe_tree(root):
    return {str(path.relative_to(root)): describe_file(path) for path in root.rglob("*")}


def archive_cluster(cluster, manifest, image_path):
    (cluster.directory / MANIFEST_NAME).write_text(json.dumps(manifest))
    subprocess.run(["tar", "--create", "--xz", "--sparse", "--file", image_path,
                    *(f"--exclude={pattern}" for pattern in EXCLUDED_PATTERNS),
                    "--directory", cluster.directory, "."], check=True)


def write_image(image_path, directory):
    # The manifest comes from the same calls on a local file system.
    reference = directory / "reference"
    reference.mkdir()
    create_old_files([reference] * 3)
    create_recent_files([reference] * 3)

    cluster = LocalCluster(directory / "cluster", 3, disk_size="64M",
                           settings={"memory_budget": "64M", "web_address": ""})
    try:
        cluster.start()
        create_old_files(cluster.mounts)
        for index in range(3):  # Moves the files so far from the logs to their blocks and indexes.
            os.kill(cluster.get_pid(index), signal.SIGTERM)
            cluster.start_node(index)
            cluster.start()
        create_recent_files(cluster.mounts)
        cluster.kill_nodes(0, 1, 2)
    finally:
        cluster.stop()
    archive_cluster(cluster, describe_tree(reference), image_path)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    os.umask(0o022)
    IMAGE_DIRECTORY.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="wutong-image-", dir="/var/tmp") as name:
        write_image(IMAGE_DIRECTORY / f"{sys.argv[1]}.tar.xz", Path(name))
