# At boot, the mount ended beneath its parent file system

**Found by.** An independent test of the package under systemd.

**Symptom.** With the mount point inside a `_netdev` or `nofail` file system, that covered the mount. `doctor` passed,
and closed files went to a local directory.

**Cause.** The reservation came before the parent's mount, and the mount table was read by path, covered mounts
included.

**Fix.** The table is read as a tree, without covered mounts. While an ancestor from fstab is not mounted, the
reservation only makes the directory immutable, and a node with `mount_point` fails its start.

**Cost.** Such a node does not serve its disks until the parent is mounted.

**Test.** `tests/reproductions/packaging/package_boot_mounts_beneath_parent_mount.py`, and `MountTableTest`.
