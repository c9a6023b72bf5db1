# `F_GETLK` and `fsync` answered without a lease

**Found by** independent tests of the control plane and of open leads.

**Symptom.** A fenced node reported a file as unlocked while a peer held its lock. Its `fsync` returned 0 without flushing a peer's write.

**Cause.** The file lock master, the client's local conflicts and `SyncFile` used cached state without checking the lease.

**Fix.** All three wait for the lease first.

**Cost.** These calls now stall, like all others, while the node has no lease.

**Tests.** `FileLockFenceTest.QueryAndSyncWaitForTheLease`, and in `tests/reproductions`:
`control_file_lock_master_answers_without_lease.py` and `leads_fsync_succeeds_without_lease.py`.
