# Resync and scrub with a large index

**Recent writes.** A substitute's source listed each group's whole index to find a few seconds of writes. Inner nodes already store their newest version, so the listing now skips older subtrees.

**Batched reports: tried, not kept.** The controller answered `MarkRecentWritesCopied` with its next regular round instead of an urgent one. I did not measure a gain: without it, a rack of 40 among 2,000 nodes takes 6 epochs.

**Scrub.** Its position is one block of the disk's reserved group, so it moves with the disk and survives a re-image. The random first group is gone.

**A returning replica.** `ReturningReplicaTest` has 20 million blocks of 64 B on simulated disks, of which 28,800 change in runs of 100.

| Variant | Listed rows | Seconds | Read p99 at the sources | At a client |
| --- | --- | --- | --- | --- |
| Today | 1.18 million | 0.8 | 5.1x | 5.2x |
| The source's listings pass the throttle | The same | 2.2 | 1.36x | 1.67x |

With every block stale, the resync took 48 s, and the read p99 was 1.12x, because the copies are throttled.

I first blamed the returned disk's cold cache, but reads sent only to the sources were as slow. The paced variant is the commit "Pace the listings of a resync's source", which the next reverts:
it still misses 1.25x, the target's own listing is unpaced, and it has not run on real disks. Each changed run lists a whole digest leaf of 4,096 numbers, so changes spread evenly would list everything.

**The probe of a quota.** `RepairGetsLargerShareWithinLargerLatencyBound` began to fail after unrelated changes of timing. A trace shows one stall in its 9 s: the probe that confirms the quota.
It delayed 2 to 12 of 1,100 reads, depending on the seed, and the test's p99 allows 11. Growing the rate by 4% instead of 20% near the quota passed that seed, but delayed 38 reads in six seeds, as before, so I did not keep it.
Omitting one quota period's reads from the test loosened it, and was undone. A repair now skips that probe, because it has a minimum rate meanwhile: with a quota, the p99 is 1.00 to 1.01 times the idle one in six new seeds.
The cost is that a stall of another cause holds a repair at its minimum rate for 32 s instead of 1 s.
