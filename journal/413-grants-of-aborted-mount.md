# An aborted mount gave stale answers

**Found by** an independent test of the control plane: for 1 s after `umount -f`, a program got `ENOENT` for a peer's new file.

**Cause.** An aborted connection takes no invalidation, but the node released its locks as if it did.

**Fix.** The releases wait until the last grant has expired.

**Cost.** Peers wait for up to 1.2 s after an abort.

**Test.** `tests/reproductions/mounts/control_aborted_mount_serves_stale_data.py`.
