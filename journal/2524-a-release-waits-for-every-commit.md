# A release gave up on a stalled commit after 10 s

**Found by** a review of the limits. A fence after such a release could redo a write while a peer had the lock. [Entry 1541](1541-releases-that-commit-too-little.md) had kept the timeout for availability.

**Fix.** An unlock, and a local removal of a possible lock name, wait for every guarded commit. That deletes the wait for a renewal of the lease, the guess about which process held a name, and the files that a fence had to drop after a release.

**Found in that fix, by reading.** The timeout had also ended a deadlock. An unlock waited for commits while it held the mutex of its file's locks. The write-back of a mapped `__db.002` needs that file's kernel lock,
which an `unlink` holds while it waits for the mutex of `__db.001`. The commits now precede the mutex.

**Cost.** Availability. While one file's commit waits for an unavailable group or for space, its node releases no lock and no name that is older than that file's latest write. That includes a publish through `mkstemp`, and the `rm` of a frame that this node has renamed.
A stalled write-back of a mapped file delays every release. Without a stall, nothing changes.

**What remains.** A peer's removal still waits only 1 s, because the commit can need a lock that this peer has pinned.

**Tests.** `RemovalAdmissionTest.RemovalWaitsForStalledCommitOfOtherProcess`, `FileLockFenceTest.UnlockThatWaitsForCommitsKeepsItsLockAndBlocksNoOtherCall`.
`GuardedWritesTest.ListsStalledCommitOnlyFromReleaseUntilItsEnd` tested the deleted list; `AttemptsShareTimeoutOfStalledCommit` keeps its other assertions.
