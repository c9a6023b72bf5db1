# Readers of small directories stalled publishes after a maintenance

**Problem.** When a third of 60 nodes in maintenance lost power a few seconds after the directories were made, 6 to 7% of the publishes took 3 s.
[Entry 1684](1684-the-farm-at-full-size.md) inferred that the two writers of an unstriped directory took X in turn.

**Cause.** A trace printed each lock request that waited over 1 s, the rights of each fenced holder of such a lock, and each striping. All first waits were for X on a directory that was still inline.
But the fenced holders had IS or S: they were **readers**. A change of an inline directory needs X, which revokes every reader.

**Wrong guess.** The writers never met. A peer reads each frame at once, so a writer always lost X to a reader, and never to the second writer, which would have striped the directory.
Of the 32 directories, none was striped before it overflowed with 64 entries.

`wutong_simulate_farm --racks 0 --ephemeral-nodes 0 --rate RATE weekend`, in simulated time. The share of publishes over 1 s:

| Option | 200 publishes/s | 30 | 10 |
| --- | --- | --- | --- |
| Before; three seeds | 6.5 to 6.8% | 5.8 to 6.9% | 2.2 to 6.5% |
| A node in maintenance releases S and X early (entry 1684) | 2.0 and 2.7% | | |
| **Stripe for one reader while a node in maintenance runs**; six seeds at 200, otherwise three | 0; the longest took 15 ms | 0, 0 and 0.4% | 1.1 to 4.3% |
| The same, and such a node releases each published file and bucket at once; one seed | 0, no further gain | | |

**What remains.** At 10 publishes/s, each node publishes every 6 s, so many directories get no change in the 3.5 s between the command and the power loss. Their readers still hold IS.
Only a node without any cached lock could lose power at no cost, and an orderly stop is that.

**Cost.** While a node in maintenance runs, a small directory that a peer reads within 1 s of a change is striped for good: its link count is 1, and a listing scans its stripes.
Each such release of an inline directory also scans the map's nodes. Striping only after a node in maintenance has been revoked would affect fewer directories, but misses those that it reads last; that was not built.

**Test.** `MaintenanceLoadTest.PowerLossOfReadersOfSmallDirectoriesDelaysNoPublish` took 2.8 s for a publish without the change.
