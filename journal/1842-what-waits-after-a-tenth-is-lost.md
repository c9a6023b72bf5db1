# What still waits after a tenth of 600 nodes is lost

**Problem.** With [footprints](1682-footprints.md), the share of publishes that wait was 4.0 times the share of unavailable groups. The aim was 3.

`wutong_simulate_farm --racks 0 --storage-nodes 600 --ephemeral-nodes 0 none none none none tenth`, with temporary patches. Each run has 0.8 to 1.0% unavailable groups.
A patch changes the random choices, so equal seeds are comparable only between the first and the fourth row.

| Option | Seed | Unreplayed logs | Blocked publishes | Ratio |
| --- | --- | --- | --- | --- |
| **Today** | 1; 2; 3 | 13; 6; 10 | 5.8; 4.2; 5.0% | 6.1; 4.4; 6.1 |
| Footprints of single buckets, for 10 s. The controller gets 1,100 calls a second instead of 40. | 1 | 7 | 3.5% | 3.9 |
| A log is in a group without a replica on its own node | 1 | 9 | 7.8% | 7.8 |
| A replay skips the blocks of unavailable groups. **This loses data**, and only bounds the gain of a correct version. | 1; 2 | 6; 5 | 4.0; 3.4% | 4.3; 3.6 |
| The last two together | 1; 2 | 0; 3 | 2.0; 4.6% | 2.0; 4.8 |

So the earlier 4.0 was a good seed, and no single option reaches 3.

**Wrong guess.** I expected a log on two other machines to be unavailable ten times more rarely, and so to end the problem. But an unreplayed log need not be unavailable: of the 29 in the first row, 12 were in an available group.
Their replay waits to write a block home to an unavailable group, since home writes lag by up to 4 s in a large cluster. Until then the node's whole footprint stays blocked.

**Where they wait.** Counted by directory, 72 to 86% of the blocked publishes of the first row are in the directories that the nodes of those logs had written. The ratio without any such log is 2, because a publish needs two buckets.

**Why nothing changed.** The options that help are needed together, and then still missed in one of two seeds.
A correct partial replay needs a new state in the map, in which a log's last record is fixed and its locks are released group by group.
A log on two other machines sends every commit over the network twice. Failure domains and maintenance avoid the event at no cost.
