# The final code on 400 and 600 machines

**Questions.** One machine cannot answer these: there, all nodes share 32 cores, a page cache and a loopback device, so the rate is the CPU time per file, and no node can lose power alone.

1. What are the rates of the burst and of the whole main job on 400 machines, in three alternating runs beside plain TCP? The last figures (1761) are of older code, and the main job had one run.
2. Does the rate grow in proportion from 50 to 600 machines? That was last measured for 0.1.0.
3. At peak load on 400 busy machines, does every acknowledged file survive a pause, a crash, an old disk, a slow writer, a snapshot, a rack's power loss, a restart of every node, and a power loss of all? How long do the others wait?

**Size.** 400 storage machines, because the brief's burst has 400 writers. 200 more are added only for the last row of question 2. Each script was rehearsed with 13 nodes on one machine.

## Results

[The manual](../docs/scale.md#many-machines) has the figures. The rates of question 1 are of ff0a7b65. Scaling and faults are of abe4a50c, which adds the fix of 1881 and one in `snapshot mount`.

| On the same 400 machines | Files/s, each run | Longest publish, s | Against the target |
| --- | --- | --- | --- |
| Burst | 9,705; 8,401; 10,984 | 1.0; 2.0; 1.3 | 0.99 of 0.1.0 and 0.79 of plain TCP, within their noise; 1.5 is missed |
| Burst, 0.1.0 | 9,327; 9,834; 13,373 | 2.2; 1.3; 1.3 | |
| Burst, plain TCP | 12,267; 7,718; 21,098 | 1.2; 3.5; 0.8 | |
| Main job | 9,297; 14,949; 13,627 | 4.0; 2.5; 3.0 | 5.1 times 0.2.1 here, 2.8 times its earlier 4,900 (4); over 2 s |
| Main job, busy | 11,943; 12,624; 12,476 | 1.7; 2.1; 1.6 | 7.7 times (6); one run over 2 s |
| Main job, 0.2.1: idle; busy | 2,665; 1,613 | 19; 23 | One run each, 50 minutes later, beside idle nodes of an aborted run |

In one run of the main job, the median machine was busy for 5.8 s, of which the node took 1.65 s, and its host took 1.2 s more. The benchmark, the kernel and the tunnel have the rest.

**Scaling.** 400 machines have 89% of the best rate per machine, that of 100. The sizes ran on different machines; 100 and 200 ran at the same time, with the same three controller machines.
600 machines were not available. 0.1.0 had 254 files/s per machine at 50 (1844), on other hosts, so a loss in this workload is possible, and was not measured side by side.

**The cold read** is 11.7 times one machine's time instead of 2. The file had only 32 MiB, so first connections may dominate; that was not traced.

**Faults, first run (ff0a7b65).** The schedule started 55 s late, so the restarts began while the rack was off. That exposed 1881. All 4,090,466 files were read back, one call failed, and `fsck` was clean.

**Faults, second run.** No node hung. Every stall target is missed at this load: without a fault, the p99 is already 0.5 s, and the longest publish 3.5 s.
Many of the longest waits were on the two machines whose hosts took half of their time. The 14.8 s during the pause coincided with the eviction of one of those, and the 19 s with unavailable groups while restarts overlapped. Neither was traced further.

**Wrong guess.** I expected the verification to end with the run. One slow machine was still 2,600 files behind after five minutes, when the power loss of all machines began.
It verified them afterwards. The totals are therefore the sums of the hosts' progress files, and the plot is made of the records of the other hosts.
