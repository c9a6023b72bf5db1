# A child process, a reader's lock or `fallocate` left a closed file with one copy

**Found by** independent, model-run testing.

**Symptom.** A program wrote a frame, and then ran a child process or called `posix_fallocate`, or a reader released a shared lock. A storage node failed later, and `close` left 8 or 9 of 16 frames on one machine.

**Cause.** Each requested flush emptied the set of blocks that the next one checks. Any process can cause such a flush, and no request marks the writer's last `close`.
This is the third finding of that kind, after entries 1760 and 1930, which each exempted one caller.

**Fix.** A flush now moves the blocks and the name to a second set. Each later flush takes back those that lack redundancy.
Only a writer's `fsync`, a synchronous write, or the release of the last writable handle empties that set. A restart saves it, and after a crash the blocks of a writer that continues count as unknown.

**Rejected.**

| Option | Why not |
| --- | --- |
| Keep the blocks in the first set | The file would always need a flush, so each release and rename would repeat one, with its prefetches. The check for bytes that a peer has moved would also rewrite the same windows at every flush while a group is degraded. |
| Give the checked blocks the present epoch | A substitute that has joined since would count as having them. |
| Keep them across `fsync` too | After one failure, the next `fsync` of a database or a disk image would rewrite all that it has ever written to the affected groups. |

**What failed.** At first the second set also had the zeros of `fallocate`. On a full cluster with a failed node, `close` then waited without end for the space to rewrite them, and `appends_preallocated_writes_are_dropped` hung.
Those blocks hold no written byte, so only the flush of `fallocate` itself checks them.

**Left.** Bytes that a peer has moved into its own blocks are checked only until the next flush.

**Test.** `LostReplicaTest` with `kCloseAfterFlush`, `kCloseAfterFlushAndRestart`, `kCloseAfterReaderSync` and `kPeerSyncAfterFlush`.

**Cost.** A publish moves one vector and one string, and adds no request or flush. After a failure, the first flush of a file that is locked or closed often, and never synced, rewrites its affected blocks since the open.
