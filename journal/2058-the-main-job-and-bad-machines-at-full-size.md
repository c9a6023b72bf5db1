# The main job and bad machines at full size

**Questions** that one machine cannot answer, because its nodes share cores and its packets cost almost nothing:

1. How far from the limit are the main job and the burst on over 400 machines, beside 0.3.0, and where does the time go? [Entry 2051](2051-the-main-job-on-130-machines.md) has only 130 machines and two runs.
2. While an eighth of the machines lose a changing quarter of their links, do the others keep half of 10 publishes a second each, without a stall of 6 s or a fence?
3. Does the bound of 6 s hold at peak load for each [single fault](../docs/scale.md#faults-at-peak-load)?

**Size.** The targets name at least 400 machines. 410 leave a margin for machines whose links are broken at their start. The scripts were rehearsed with 12 nodes on one machine.

## First run: d61a2950

410 storage machines with one core and a 3 GiB disk each, in 11 failure domains, and three diskless controllers of four cores. Round trips take 3 ms or more, through tunnels that use the node's core.
Processors differ by up to 2 times, and the hosts took 10 to 12% of the CPU time. Both releases ran on the same machines, each idle while the other was timed. It cost 272 core-hours.

### Speed

Each machine has four threads, and publishes 200 files of 64 KiB by rename into 32 new directories; the next machine verifies each. In the burst it creates 320 files of 4 KiB in one directory.
The limit is the same bytes and flushes without a file system: one round trip for the name, the data and a rename record flushed on two machines, and one fetch.

| Seconds; three alternating runs | Half had finished | 90% | The last | Median against the limit: half; 90% |
| --- | --- | --- | --- | --- |
| Main job: the limit | 1.43, 1.41, 1.39 | 2.60, 2.32, 2.36 | 4.6 to 6.2 | |
| 0.3.0 | 5.36, 5.01, 4.76 | 7.31, 6.53, 6.85 | 10.3 to over 15 | 3.6; 2.9 |
| d61a2950 | 5.82, 4.10, 5.05 | 7.40, 5.63, 6.21 | 10.9 to over 15 | 3.6; **2.6** |
| On busy cores: the limit | 2.44, 2.45, 2.46 | 2.99, 2.97, 2.93 | 3.9 to 4.6 | |
| 0.3.0 | 6.26, 6.21, 6.65 | 7.66, 7.42, 7.88 | 9.7 to 12.4 | 2.6; 2.6 |
| d61a2950 | 5.09, 5.30, 5.44 | 6.25, 6.15, 6.47 | 9.5 to 14.5 | 2.2; **2.1** |
| Burst: the limit | 0.67, 0.65, 0.76 | 1.17, 1.15, 1.52 | 2.1 to over 5 | |
| 0.3.0 | 3.62, 3.58, 4.49 | 5.53, 5.36, 6.82 | 9.2 to over 11 | 5.4; 4.7 |
| d61a2950 | 4.04, 2.57, 3.50 | 5.86, 3.53, 5.00 | 9.1 to 11.0 | 5.2; **4.3** |

**So the target of 2 is missed, and only the gain on busy cores exceeds the spread of the runs.** On 130 machines the ratios had been 2.3, 2.3 and 2.0 to 3.0.

| The main job's median run, ms | Share of the time | p50 | p99 | Its best run: p99 | The limit: p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Whole publish | | 66 | 1,144 | 371 | 25 | 120 |
| Create | 44% | 15.0 | 962 | 240 | 2.9 | 33 |
| Close | 12% | 7.5 | 66 | 66 | 5.8 | 51 |
| Rename | 15% | 8.9 | 85 | 78 | 4.1 | 39 |
| The next machine's verification | 28% | 16.4 | 170 | 131 | 6.9 | 55 |
| Of that, its `open` | 22% | 12.6 | 156 | 110 | | |

| The machines' time, up to the 90% | Waiting (idle) | Network stack and other | Node | Load tool | Taken by the host | Spinning thread | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Main job | 43% | 27% | 17% | 2% | 10% | | 6% |
| On busy cores | 0% | 27% | 17% | 2% | 17% | 37% | 6% |
| Burst | 54% | 21% | 12% | 1% | 12% | | 6% |

The last five machines of the median run had lost 52 to 68% of their CPU time to their hosts.

**What stands in the way.** A create takes five times the limit's round trip, and in the burst it is 82% of the time: the kernel admits one create of a directory at a time on each mount, and holds that lock through the lookup's round trip.
The remote `open` needs two round trips in series. The slower runs differ from the best in the creates' p99, and had 378 and 1,245 [route searches](2241-tunnels-around-broken-links.md) instead of none, so some peers were silent for over 250 ms. Why is not traced.

| | 0.3.0, one run | d61a2950, three runs | Target |
| --- | --- | --- | --- |
| Remote calls per publish: 4 threads (three runs each); 32 threads | 13.3 to 13.5; 14.0 | 11.0 to 11.1; 8.2 to 8.4 | 8 |
| 32 threads on busy cores for 15 s: files | 220,000 | 356,000 to 372,000 | |
| Their longest publish, with its verification | 9.6 s | 13.1, 6.9, 6.6 s | 2 s |
| All rename onto one name, and read it | 8 a second | 43 to 47 | 100 |
| All append five times to one log | Not finished in 45 s | 89 to 94 a second | 100 |
| All read one new file of 64 MiB | 6.2 s | 4.1, 5.3, 4.3 s | 2 s |

### Broken links

All 410 busy machines published 10 files a second each. For 90 s, 51 of them dropped the packets of a quarter of their links, in one or both directions and to controllers too, and replaced half of those every 10 s.
The other 359 **kept their full rate, and their longest publish took 3.3 s**. No call failed, and no node was fenced. All 51 were demoted, and the others were not, apart from a few slow ones. All 534,487 files were read back on other machines.

### Single faults at peak load

All machines publish as fast as they can, with four threads on busy cores. The figures are of the 367 without a planned fault, from one run.

| From second | Event | Files/s | Longest publish, s |
| --- | --- | --- | --- |
| 0 | None | 14,000 | 1.6 |
| 22 | A writer pauses for 23 s. | 14,100 | 3.5 |
| 58 | A node crashes, and starts again. | 10,000 | **6.2** |
| 67 | A node is killed, and returns with an old disk. | 14,000 | 1.7 |
| 93 | A writer has 200 ms of delay. | 14,000 | 2.3 |
| 123 | A disk does 40 operations a second. | 13,600 | 1.7 |
| 145 | A snapshot, which takes 2.6 s | 11,300 | 1.9 |
| 160 | The active controller crashes. | 8,800 | 2.2 |
| 178 | The next one pauses for 10 s, and a starved machine is demoted. | 6,800 | **6.9** |
| 202 | The nodes of a rack of 38 are killed. The planned cut came too late, so their exits were reported. | 9,700 | 2.8 |
| 236 | They return. | 8,400 | **10.3**; 14.5 on a starved machine that was fenced |
| 275 | `wutong node restart` on 113 nodes, one every 0.8 s. Two were refused. | 5,400 | **10.7** |

All 4,289,682 acknowledged files were read back on other machines, and `fsck` was clean with 6.8 million inodes.

**The bound of 6 s does not hold.** The failures themselves cost at most 3.5 s. Each longer stall follows a move of lock masters that nothing had forced: to a node that has returned, or away from a demoted one.

## Second run

**Question.** [Masters now return one at a time](2345-masters-return-in-turn.md), but the simulation never showed those stalls. Are they gone? And do the new backoff, admission and witnesses keep the speed and the masking of broken links?

Commit 69723d54 ran on 410 other machines of the same kind, without 0.3.0 beside it. That cost 188 core-hours.

| Seconds until 90% had finished; three alternating runs | The limit | 69723d54 | Median against the limit: half; 90% |
| --- | --- | --- | --- |
| Main job | 2.36, 2.48, 2.36 | 5.46, 5.51, 5.62 | 3.2; **2.3** |
| On busy cores | 2.72, 2.71, 2.72 | 6.01, 6.25, 6.42 | 2.4; **2.3** |
| Burst | 1.19, 1.12, 1.12 | 3.79, 3.98, 3.98 | 4.5; **3.6** |

A publish made 11.3 to 11.5 calls, against 11.0 before the witnesses. No run had the first cluster's slow creates, so part of that spread was its machines, or the second cluster of nodes on them.

With the same broken links for 80 s, the other machines kept their full rate, their longest publish took 2.8 s, and no node was fenced.

| From second | Event at peak load | Files/s | Longest publish, s | First run |
| --- | --- | --- | --- | --- |
| 22 | A writer pauses for 23 s. | 14,900 | 3.4 | 3.5 |
| 58 | A node crashes, and starts again. | 14,800 | 1.5 | 6.2 |
| 75 | A node returns with an old disk. | 14,900 | Under 1.5 | 1.7 |
| 92 | A writer has 200 ms of delay. | 11,500 | 2.8 | 2.3 |
| 120 | A disk does 40 operations a second, and two starved machines are demoted. | 9,600 | **6.0** | 1.7 |
| 145 | A snapshot, which takes 3.4 s | 13,000 | 3.3 | 1.9 |
| 160 | The active controller crashes, and the next one pauses at 178. A starved machine is fenced at 169, and another promoted at 175. | 9,100 | **10.0**; 17.6 on the fenced one | 6.9 |
| 202 | A rack of 38 is cut off, and then loses power. All writers wait for 4 s. A machine is promoted at 216. | 8,400 | **12.1** | |
| 244 | The rack returns. | 11,100 | **6.8** | 10.3 |
| 300 | `wutong node restart` on 107 nodes, one every 0.8 s. None was refused, and three leases expired. | 4,000 | **20.8** | 10.7 |

All 4,772,054 acknowledged files of both loads were read back on other machines, those of the rack too, and `fsck` was clean.

**A returning node no longer stalls the farm, but the bound still does not hold, and the rolling restart was twice as bad.** One run each cannot tell whether the pacing caused that.

**The best lead.** The stalls at 175 and 216 s each lasted 9 s, stopped nearly every publish within a second, and began with the promotion of one of the same two machines. Each time the *other* of the two was saturated, and was demoted for its CPU,
while the promoted one and the rest of the farm were mostly idle. They are probably the two replicas of one busy group, such as that of the 32 directories' inodes, which one node had created.
So the move of a single master seems to cost its previous node 9 s of CPU time, which no pacing helps, and the demotion that follows moves it back. What that node computes is not known; a profile of it is the next step.

**Wrong guess.** After the first run we blamed the number of masters that moved at once.

## Third run

**Questions.** Are the stalls at peak load gone, now that [nodes no longer spill to one group](2067-all-nodes-spilled-to-one-group.md)? Only hundreds of saturated machines have shown them.
And does the burst keep its speed when [names are prefetched only on a slow network](2055-one-machine-after-the-speed-changes.md)? The run repeats the second one, without the broken links.

Commit e740fb56 with the new prefetch rule ran on 410 other machines. That cost 171 core-hours.

| Seconds until 90% had finished; three alternating runs | The limit | Wutong | Median against the limit: half; 90% |
| --- | --- | --- | --- |
| Main job | 2.33, 2.51, 2.55 | 5.61, 6.41, 5.93 | 3.0; **2.4** |
| On busy cores | 2.79, 2.94, 2.77 | 6.59, 6.48, 6.45 | 2.4; **2.3** |
| Burst | 1.37, 1.51, 1.42 | 4.13, 4.97, 6.88 | 5.0; **3.5** |

A publish made 11.2 to 11.5 calls. With 32 threads, it made 8.2 to 8.4, 350,000 to 359,000 files were published in 15 s, and the longest took 7.9, 6.5 and 6.2 s.
So the prefetch rule changed nothing that exceeds the spread between clusters. The burst's own spread is large, and its slowest run had 433 route searches against 18 and 40.

| The main job's median run | Share of the time | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Whole publish | | 66 | 524 |
| Create | 37% | 15.0 | 404 |
| Close | 13% | 7.5 | 66 |
| Rename | 17% | 8.2 | 101 |
| The next machine's verification | 31% | 16.4 | 170 |

Half of the machines had finished at 4.4 s, 90% at 5.9 s, and the last at 12.4 s. Up to the 90%, they were idle for 43% of the time; the network stack took 26%, the node 18% and the hosts 10%.
The last three had lost 57 to 64% of their CPU time to their hosts. What stands in the way is the same as in the first run.

| Event at peak load | Files/s | Longest publish, s | Second run |
| --- | --- | --- | --- |
| A pause; a crash; an old disk | 14,200 to 14,600 | 3.5 | 3.4 |
| 200 ms of delay; a slow disk | 14,500 | 3.2 | 6.0 |
| A snapshot | 13,800 | 1.9 | 3.3 |
| A controller's crash, and the next one's pause | 14,000 | 1.9 | 10.0 |
| A rack is cut off, and loses power. | 11,700 | **6.3** | 12.1 |
| It returns. | 13,800 | Under 1.5 | 6.8 |
| 107 restarts, one every 0.8 s; nine were refused | 11,600 | **8.2** on one machine, and up to 12.3 on the restarting ones | 20.8 |

All 5,553,037 acknowledged files were read back on other machines. No node without a fault was fenced. `fsck` was not run.

**Every fault of one machine now stays under 6 s, and the rate no longer decays.** The rack's stall has a traced cause: two nodes made a standby controller take the term 1.6 s into the cut,
probably because the cut did not reach all machines at once. The leases started again, so the fence came after 4.8 s, and the 38 recoveries took 1.3 s. The 8.2 s of one machine is not traced.

**This run does not prove the fix.** Its machines were more alike: at second 170, the emptiest disk had 30% and the median 46%, which is within the old margin too. The two before it had machines that were demoted for minutes.
