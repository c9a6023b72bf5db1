# Full disks deadlocked the logs

**Found by.** An independent test of the storage layer.

**Symptom.** `touch` on a full cluster, or `chmod` of small files with one node down, took disks to 103%. Every call then hung, `unlink` included,
also after a restart.

**Cause.** Home writes, log records and checkpoints shared one limit, so the earlier steps took the space that the later ones needed in order to free
any. On a substitute, each changed inode is a new block, and nothing checked for space.

**Fix.** Growing home writes may use half of the store's reserve, records three quarters, and checkpoints all of it. A block that replaces one of its
size fits beyond that. A replica splits a batch that does not fit, and applies its tombstones first. A log on a disk at 99% holds at most 1/512 of
that disk. A change that frees nothing fails with `ENOSPC` while an incomplete replica of its inode is overfull.

**Cost.** `chmod`, `utimes`, `link` and `rename` can fail on a full, degraded cluster. Disks that an earlier release has already filled to 103% still
need `disk add`.

**Tests.** `tests/reproductions/space/storage_substitute_fills_reserve.py`, `tests/reproductions/space/storage_full_cluster_log_deadlock.py`.
