# `F_GETLK` reported a peer's write lock as a read lock

**Found by** an independent test of clients, after the peer had upgraded its lock.

**Cause.** The master appends a grant to the holder's earlier ranges, and reported the first that conflicts.

**Fix.** It reports the latest.

**Cost.** None.

**Test.** `tests/reproductions/file_locks/clients_getlk_reports_old_lock_type.py`.
