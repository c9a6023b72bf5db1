# Releases of a lock name that left a guarded write uncommitted

**Problem.** After four kinds of release, a fence could redo a write while the next holder had the lock. The times are medians of 60 calls in three alternating runs, on a loaded development machine.

| Release | Tried | Result |
| --- | --- | --- |
| A peer removes a lock file of over 4 KiB | Commit its creator's files | **Kept.** Committing every process's files would make each handover of a shared log wait for unrelated streams. |
| A peer removes a lock file that a `rename` has named | The same, for files of up to 4 KiB | **Reverted.** It passed its test. But the lock request does not distinguish that removal from a publish over the name, which took 11.0, 15.1 and 12.2 ms instead of 3.8, 1.5 and 2.7 ms while the earlier publisher had 1 MiB buffered. |
| `unlink` or `rmdir` while a third process's commit stalls | Wait as an unlock does: for 10 s and a renewal of the lease, instead of 1 s | **Kept.** A node that is cut off now releases nothing. [1260](1260-what-a-fence-drops.md) had rejected this because of publishes, which no longer commit those files. |
| A lock file is renamed after a third process has written | Not repeated | [1020](1020-guarded-writes.md) built it, and a publish beside a stream took twice as long. |

Each release waited for its own renewal of the lease, so removing many names beside a file of an unavailable group would have taken one renewal each. A commit now remembers that it has timed out.

**What remains of stalls.** A commit that outlasts 10 s with a valid lease is in an unavailable group. Waiting for it would stop every release on the node, and dropping it would lose the write of a process without a lock.
A peer's removal still waits only 1 s, because the commit can need a lock that this peer holds.

**Tests.** `test_removal_of_large_lock_file_by_peer_commits_writes_of_its_creator`, `GuardedWritesTest.RemovalWaitsForOtherProcessWhileNodeIsCutOff`.
