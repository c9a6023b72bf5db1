# A restart mounted the root over a bind mount

**Found by.** An independent test of access control and the commands.

**Symptom.** After a restart, a read-only view of one directory showed the whole tree, writable, and the real mount
stayed dead.

**Cause.** The node took the first mount with its source, from a table that does not show a mount's root.

**Fix.** The node records its mount point in its runtime directory, because even `mountinfo` does not distinguish a
mount from a bind mount of its root. Without a record, as after the upgrade, it mounts only if exactly one writable
mount of the root exists.

**Cost.** One small file.

**Test.** `tests/reproductions/access_restart_mounts_root_over_bind_mount.py`, and `tests/test_mount_selection.py`.
