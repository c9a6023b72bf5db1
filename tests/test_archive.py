"""The self-contained archive, in a root that has none of the libraries."""

import subprocess
import tarfile
from pathlib import Path

from local_cluster import WUTONG
from posix_support import requires_root, run_command

MAKE_ARCHIVE = Path(__file__).parents[1] / "scripts/make-archive.sh"

# The end of the PID namespace stops every node, and the end of the other removes their mounts.
ENTER_ROOT = """
mount --bind "$1" "$1"
cd "$1"
mkdir bin dev proc sys tmp old
cp /bin/busybox bin
for name in $(bin/busybox --list); do [ -e "bin/$name" ] || ln -s busybox "bin/$name"; done
mount --rbind /dev dev
mount --rbind /sys sys
mount -t proc none proc
pivot_root . old
exec /bin/sh -ec "umount -l /old; $2"
"""

PUBLISH_FRAME = """
export PATH=/usr/bin:/bin
wutong local up /farm --nodes 3 --disk-size 1G --set disk_prewrite_size=0
head -c 3000000 /dev/urandom > /tmp/frame
cp /tmp/frame /farm/mnt/0/frame.tmp
mv /farm/mnt/0/frame.tmp /farm/mnt/0/frame.exr
cmp /tmp/frame /farm/mnt/2/frame.exr
wutong du /farm/mnt/1
wutong fsck /farm/mnt/1
wutong local down /farm
"""


@requires_root
def test_publishes_frame_in_root_without_libraries(local_directory):
    archive = run_command(MAKE_ARCHIVE, WUTONG.parent, local_directory).strip()
    with tarfile.open(archive) as contents:
        members = contents.getmembers()
    assert all("wutong" in member.name for member in members if member.isdir())
    assert {"usr/lib/systemd/system/wutong.service", "usr/sbin/mount.wutong",
            "etc/logrotate.d/wutong", "usr/share/doc/wutong/bundled/libc6.copyright"} <= {
                member.name for member in members}
    root = local_directory / "root"
    root.mkdir()
    subprocess.run(["tar", "-C", root, "-xf", archive], check=True)

    output = run_command("unshare", "--mount", "--pid", "--fork", "--kill-child", "sh", "-ec",
                         ENTER_ROOT, "-", root, PUBLISH_FRAME, timeout=200)

    assert "0 100%" in output  # The owner is a number, because this root has no /etc/passwd.
    assert "clean: 2 inodes" in output
