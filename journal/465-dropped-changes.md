# `fsync` and `rename` succeeded after a drop

**Found by.** Independent tests of the data path and of open leads.

**Symptom.** After a fence had dropped a write, `rename` replaced a complete frame with an empty file, and `fsync` returned 0 on a read-only
descriptor or on the directory.

**Cause.** A drop failed only the writable handles, and left an empty buffer, which every other call flushed successfully.

**Fix.** An open file records its last drop. `fsync` reports it once per handle, as Linux does. While the writer is open, `rename`, `link`, `syncfs`
and `fsync` of a read-only handle fail too. A dropped create counts for its directory.

**Cost.** A file that has lost writes cannot be renamed or linked until its writer closes it.

**Tests.** `tests/reproductions/writes/data_rename_publishes_dropped_writes.py`, `tests/reproductions/writes/leads_fsync_succeeds_after_dropped_changes.py`,
`DurabilityPointTest.Dropped*`.
