# A node that stores under 8 MiB/s kept exceeding 5 s

**Found by** [entry 2032](2032-write-buffers-outlasted-5s.md), as what its fix left.

**Cause.** The limit of the write buffers never fell below 24 MiB, whatever rate the node had measured.

**Fix.** If the backlog stays above 4 s of the recent rate for 4 s, the minimum is 2 MiB, until the node has made 24 MiB durable in about 2 s.

**Result.** A node wrote 128 files to three disks, and lost power 5 s after the last write. These are the files that lacked data, before and after the fix:

| Rate of a disk | Files of 192 KiB | 384 KiB | 768 KiB | 1 MiB |
| --- | --- | --- | --- | --- |
| 2 MiB/s | 63, 63 | 31, 0 | 30, 0 | 0, 0 |
| 2.5 MiB/s | 0, 0 | 0, 0 | 30, 0 | 9, 0 |
| 3 MiB/s | 0, 0 | 0, 0 | 21, 0 | 0, 0 |

At 1 and 1.5 MiB/s, some runs of both versions did not end in 10 simulated minutes. The backlog takes each disk offline, about 40 times in all, and is sent again when it returns. That is a new open bug.

**A wrong guess.** My first test, with files of 512 KiB, passed without the fix too. A writer that has had no room for 2 s flushes each write, so the backlog oscillates.

**Cost.** After a stall of that length, a node's next burst starts with 2 MiB of buffers, which double with each round of commits.

**What remains.** Writes that were accepted before the node could measure the lower rate, and rates under 1 MiB/s. Only a write that waits for its commit is independent of the future rate.

**Tests.** `WriteBacklogTest.LimitFollowsVerySlowDisks`. `FirstBurstOnVerySlowDisks*` is an expected failure.
