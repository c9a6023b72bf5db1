# All nodes spilled their new files to one group

**Found by** the [runs at peak load](2058-the-main-job-and-bad-machines-at-full-size.md) on 410 machines, whose stalls of 7 to 21 s had no known cause. 0.3.0 has the same rule.

| Evidence in the second run's records | Reading |
| --- | --- |
| Each long stall began within 0.1 s after the promotion of one of the same two slow machines, and ended after a demotion. | No master moves that soon, because they return in turns. A promotion only makes its groups eligible for new files. |
| One of the two was saturated, and its disk was idle. | It served locks, not writes. |
| Two thirds of the stalled calls were a peer's `open`, in all directories by their share of the files. | The new inodes had one master. |
| The stalls came only in the second half of both runs. | The disks were about half full by then, and slow machines had written the least. |
| By their file counts, the two had the emptiest disks of the machines that were not demoted. That run did not record utilizations. | Their group was the last one within the margin. |

**Cause.** A node leaves its own groups when their disks are 25 points fuller than the emptiest disk, and takes any group that is not.
When only two disks are that empty, and share one group, all nodes take that group. They queue for its header, and each locks 32 to 64 new inodes there.
Its master is then demoted, which ends the stall until the next promotion.

| Option | Verdict |
| --- | --- |
| Each node ranks only 64 groups | On paper: a group can still get 64 times its share. |
| The lower quartile of the disks as the reference | On paper: if those are in one failure domain, one other empty disk is in every eligible group. |
| **The lower quartile of the healthy groups, from a sample of 256** | Chosen. A quarter of the groups are always eligible, so none gets over four times its share. |

**Cost.** With 24 disks or more, a few empty disks attract no new files. The rebalancer fills them.

**Test.** `DataPlacementTest.TwoEmptierDisksDoNotGetFilesOfAllNodes` fails without the rule. The third run at full size had none of those stalls, but its disks were also more even.

**Wrong guesses.** We first blamed the number of masters that moved at once, then the move of one busy master, and then the pacing, for the slower rolling restart.
