# A node had no footprint after its join

**Found by** five `FootprintTest` cases, which failed when the jitter of retries changed the simulation's random sequence. The first guess was the new high-priority queue, but the same seeds failed without it: 17 of 60, against 16 with it.

**Cause.** The tracker started with the first heartbeat after the join. A node that changed a block before then counted as unbounded, for 10 to 20 s. If its log became unavailable meanwhile, every new lock master waited for it. Nothing was lost.

**Fix.** `ClusterMember::GetFootprint` starts the tracker, so it runs before the lock client and the log exist.

**Test.** `FootprintStartTest`.
