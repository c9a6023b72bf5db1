# A first lookup counted as applied too early

**Problem.** If the first lookup of a directory must reclaim memory for its inode, an invalidation finds no inode. The node repeated it only until the
caller had used 0.5 ms of CPU time, so old attributes could last for 1 s. This was known from an expected failure, `FirstLookupTest`.

| Option | Result |
| --- | --- |
| Look for the allocation in the thread's stack | Already done, but only a sleeping thread has a readable stack. |
| **Repeat the invalidation until it finds the inode, or FORGET arrives** | Chosen. The kernel does one of the two for every reply. |

**What remains.** FORGET does not name the reply that it counts. If that of an earlier kernel inode is still queued when the node creates its record
anew, CPU time is again the proof.
