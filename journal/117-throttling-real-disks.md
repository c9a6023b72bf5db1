# Throttling on fast and on capped disks

**Problem.** Journal 082 ended at 11% to 15% of the idle rate on a fast disk, at 1.6x on capped disks, and
with an unexplained stall when groups return home. [Entry 1845](1845-earlier-measurements-of-repair.md) has the later figures.

## The stall

The first guess was the controllers, which save each epoch before they install it while requests wait
for that epoch. Timers showed those waits, 3 to 7 ms each, and up to 78 ms on a busy disk. Data reads
now wait only for epochs that start or fence an incarnation. But that was not the stall: the slow reads
took 520 to 600 ms, all went to the returned node, and never reached its store.

The first read of an incarnation drains the store. The drain waited for a paced resync write, which
waited for the throttle, which had paused for 600 ms to measure a baseline from the reads that were
blocked. A resync's own drain now counts as that first drain, and any drain on behalf of a read suspends
the throttle. `ReadsOfReturnedGroupDoNotWaitForPacedWrites` takes 807 ms without these two.

## Capped disks

Sequential reads of 128 KiB under a cap of 64 MiB/s take 0.1 ms 50 times, and then 94 ms once. A share
of time therefore uses up the quota in every period, whatever the share.

| Option | Result |
| --- | --- |
| Feedback from the latency tail | Each step past the quota costs a 90 ms stall, and the minimum share still exceeds it. Not built. |
| Measure the bandwidth with a burst | A burst within one period sees no cap. Not built. |
| Grow a byte rate until a stall, and take the preceding 100 ms as the quota | Chosen. The estimates were 59 to 88 MB/s for a cap of 67. |

At first only background requests detected the stall. They wait while foreground requests do, so four
periods in a row could stall unnoticed. In simulation, detecting it from both kinds, together with
rarer probes, took p99 from 1.27x to 1.01x.

Two more causes were outside the throttle. Readers sent everything to the replica with the lower
latency, which exhausted its quota; they now alternate. And the target's transfer slots went to
consecutive groups, which share a source. A limit per source changed the idle rate from 73 to 92 and
from 62 to 84 MB/s, in one run each on two clusters.

Hedged reads were not built: a group in resync has one complete replica, and hedging would use more of
the quota.

## Fast disks

Single runs on 8 cores, with idle rates of 930 to 1,125 MB/s. Their p99 baselines varied from 2.5 to 13 ms,
so only the rates are meaningful.

| Slices | Minimum share | Concurrent paced writes | Rate |
| --- | --- | --- | --- |
| None (32 KiB reads, 1 MiB messages) | 26% | 1 | 119 MB/s |
| 128 KiB | 26% | 1 | 163 to 229 MB/s |
| 128 KiB | 35% | 1 | 157, 218 MB/s |
| 128 KiB | 50% | 1 | 208 MB/s |
| 128 KiB | 35% | 2 | 248 MB/s |
| 128 KiB, one flush per 8 blocks | 35% | 2 | 242 MB/s |
| 64 KiB | 35% | 2 | 146 MB/s |
| 256 KiB | 35% | 1 | 324 MB/s, at 2.1x |

With one write at a time, the target was the limit: eight pieces and a flush take 4 to 5 ms.

## What remains

On a quiet 32-core machine the rate is 27% to 34% of idle, but p99 rises from 1.8 to about 3.7 ms. This
was not profiled. The likely cause is that five nodes share one device there, so a read can queue behind
three sources and two writes, each of which found its own node's disk idle. The rate has slack to trade.
On a busy machine with baselines of 4 to 5 ms, single runs gave 1.17x at 34% with the present settings, and
0.90x at 30% with a fixed share of 26%. Two runs without the target's flush per block were void, because
other programs loaded the disk. A lower share and fewer flushes are the next things to measure.
