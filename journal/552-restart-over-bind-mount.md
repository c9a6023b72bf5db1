# A restart mounted the root over a bind mount

**Found by.** An independent test of access control and the commands.

**Symptom.** After a restart, a read-only view of one directory showed the whole tree, writable, and the real mount
stayed dead.

**Cause.** The node took the first mount with its source, from a table that does not show a mount's root.

**Fix.** The node records its mount point in its runtime directory, because even `mountinfo` does not distinguish a
mount from a bind mount of its root. Without a usable record, as after the upgrade, it takes the first writable mount of
the root that its latest connection has. The first attempt required a single candidate, and an independent test of the
upgrade showed that a bind mount then left the real mount dead (`tools_upgrade_leaves_mount_dead.py`).

**Cost.** One small file.

**Test.** `tests/reproductions/mounts/access_restart_mounts_root_over_bind_mount.py`, and `tests/test_mount_selection.py`.
