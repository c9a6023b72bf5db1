# A cold read of one file by hundreds of nodes

**Problem.** 392 one-core machines took 6.0 s to read one new file of 64 MiB. The target was 2 s.

**The first guess was mostly wrong.** It blamed the [tree's depth](060-cooperative-cache.md) of about 30. With 400 simulated readers, links of 100 MB/s and round trips of 2 to 4 ms, the fan-out hardly matters at that size:

| Seconds | Fan-out 1.125 | 1.5 | 2 |
| --- | --- | --- | --- |
| Equal links | 2.13 | 1.83 | 1.92 |
| Links of 50 to 100% of that rate, and every fiftieth at 25% | 4.10 | 4.28 | 4.80 |

That model has no cost per message. But each reader asked a replica about each block, so two machines answered 25,600 calls, and they are also the roots of all trees.
A temporary patch of the simulated network modelled one core: sending and receiving share 120 MB/s, and each frame costs 15 KB more. These constants are estimates. They give 15 times one reader's time, where real machines gave 11.7 for 32 MiB.

**Changes.**

1. The fan-out is 1 + 3 / √blocks, between 1.125 and 3. A sequence of frames counts as one stream.
2. Readers of a hot file join one tree for each 16 MiB. The order is fixed for that segment, and the parent still varies by block, between two adjacent readers.
   One fixed parent was rejected on paper: a fan-out of 1.125 would give some readers two children for 16 blocks, which halves the rate of everything below them.
   A parent fetches a block that it has not reached, so a program that stops reading or reads slowly delays nobody.

One seed each, in the one-core model, with the coefficient 2 instead of 3:

| 400 readers | Before, s | After, s | Calls to replicas per reader | Connections per reader |
| --- | --- | --- | --- | --- |
| 1 MiB (only change 1 applies) | 0.70 | 0.57 | 1; 1 | 2; 2 |
| 4 MiB (likewise) | 1.04 | 0.97 | 4; 4 | 6; 5 |
| 16 MiB | 1.93 | 1.63 | 16; 8 or 9 | 14; 9 |
| 64 MiB | 9.72 | 3.37 | 64; 14 | 45; 15 |

With 200 readers on the unequal links, 64 MiB took 6.05 s before, 5.90 s with change 2 alone, and 5.38 and 4.90 s with the coefficients 2 and 4. Segments of 8 MiB took 5.64 instead of 5.38 s.
The coefficient 3 lies between the two that were measured.

On 130 one-core machines, in one run each, half had read 64 MiB after 2.36 s instead of the 2.98 s of release 0.3.0, and the last after 3.88 instead of 5.14 s. That run has other changes too.
A reader made 12 calls to replicas and opened 12 connections. The node and the network's tunnel used about 0.75 s of its core.
On 16 nodes of one machine, the shared read of `bench suite stream` stayed the same in three alternating runs: 4,151 (3,624–4,388) against 4,142 (2,301–4,296) MiB/s.

**Long files keep the trees of single blocks.** With segments, 24 simulated readers of 3 GiB took 2.28 times one reader's time instead of 1.73. They missed 28,622 times at peers instead of 8,592, probably because they drift apart.
At 1 GiB, the ratios were 1.78 and 1.74, or 1.78 and 1.66 with the default memory. So segments end at 1 GiB, and the replicas of a longer file still answer one call per block and reader.

**Cost.** Where messages are free, segments lose a little. 64 readers of 1 GiB on 10 Gbit/s took 1.78 times one reader's time instead of 1.67, with 153 calls to replicas each instead of 1,024.
400 readers of 64 MiB on the unequal links took 4.22 instead of 4.10 s. A slow reader now delays its subtree for a segment, and a parent can fetch up to 16 MiB that only its children need.

**What stands in the way of 2 s.** On one core, a reader that forwards the file needs twice the time of one that only receives it: 1.3 s in this model, or 2.6 s on a machine of half the speed, before any depth.

**Tests.** `ColdReadTest.ReadersAskReplicasOncePerSegmentAndKeepTheirParents`, `TreeOfSmallFileIsShallow`, `ParentsSupplyBlocksAfterTheirOwnReadsHaveEnded` and `ReadsSurviveFailureOfNodeThatKeepsTrees`. The earlier tests of failed peers now run with segments.
