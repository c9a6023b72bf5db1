# A resync's digests and listings are background requests

**Problem.** A replica with 20 million blocks returned after 0.14% had changed. Its resync took 0.8 s, in which the read p99 was 5x. Pacing only the source's listings had given 1.36x, and 1.67x at a client.

**Cause of the rest.** The digests. Those of 2^21 numbers read an index leaf at each of up to 512 boundaries, 16 at a time, and all groups did so at once, on both disks.

| Paced | Resync | p99 at the sources | At a client |
| --- | --- | --- | --- |
| Nothing | 0.8 s | 5.1x | 5.2x |
| The source's listings | 2.2 s | 1.36x | 1.67x |
| **Digests and listings, on both disks** | 6.1 s | 1.03x | 1.06x |

With 4 million blocks and as many changes, both were 1.18x, in 2.7 s. The heap of all three simulated nodes grew by 24 MiB, which includes the start of the returning one, whose caches have 20 MiB.

**Repairs stay unpaced.** With their listings paced too, one quota case of `RepairGetsLargerShareWithinLargerLatencyBound` had a p99 of 38x; I did not trace why. A repair copies all that it lists, so its copies pace it.

**So do groups under 1 MiB.** After a restart of the cluster, the recoveries count as load. Paced groups then completed one by one, and `RestartedNodeReportsSeveralMergedGroupsPerRequest` failed with 80 reports for 80 groups.

**Not built.** Pacing each index read inside the store would be finer, but a listing would then hold back the freeing of journal space while it waits for its turn.
