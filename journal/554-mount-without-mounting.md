# `wutong mount` succeeded without mounting

**Found by.** An independent test of the operator's runbooks.

**Symptom.** After `umount -l`, or beside a bind mount, the command exited with 0, and closed files went to the local
directory.

**Cause.** An open FUSE connection counted as a mount.

**Fix.** The node looks for its mount in the mount table, and otherwise disconnects and mounts again. The command then
checks the table itself.

**Cost.** Programs that still use the detached mount get `ENOTCONN`.

**Test.** `tests/reproductions/mounts/operator_mount_succeeds_without_mounting.py`.
