# A node that stores under 8 MiB/s always exceeded 5 s

**Found by** [entry 2032](2032-write-buffers-outlasted-5s.md), as what its fix left.

**Cause.** The limit of the write buffers never fell below 24 MiB, whatever rate the node had measured.

**Fix.** If the backlog stays above 4 s of the recent rate for 4 s, the minimum is 2 MiB, until the node has made 24 MiB durable in about 2 s.

**Cost.** After a stall of that length, a node's next burst starts with 2 MiB of buffers, which double with each round of commits.

**What remains.** Writes that were accepted before the node could measure the lower rate, and rates under 1 MiB/s. Only a write that waits for its commit is independent of the future rate.

**Tests.** `WriteBacklogTest.LimitFollowsVerySlowDisks`. `FirstBurstOnVerySlowDisks*` is an expected failure.
