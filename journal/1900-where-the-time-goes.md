# Where the time goes on 430 machines, in release 0.3.0

The design size is 600 machines, but at most 500 were available. 67 were left out after the [gray failure](#a-gray-failure), so **430 storage machines** ran, in 13 failure domains, with three diskless controllers of four cores.
Each has one core, a 3 GiB disk and default settings. The network's tunnels use that core, a small round trip takes about 3 ms under load, and processors differ by up to 2 times.
The load came from a separate program, which is not in this repository. It runs one machine's share of the job, and records each call's duration and the machine's CPU time. Percentiles have a resolution of 9%.

**The limit** is the same program without a file system, on the same machines, in turn: one round trip for the name, the data flushed on two machines, a rename record flushed on both, and one fetch by the next machine. Its peers are fixed, and it has no FUSE, cipher or write-back, so it is a lower bound.

## The table

Each machine has four threads. In the main job it publishes 200 files of 64 KiB by rename into 32 new directories, and the next machine verifies each. In the burst it creates 320 files of 4 KiB in one new directory.

| Seconds until machines had finished | Half | 90% | Last | The limit: half | 90% | Last | Ratio at 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Main job, idle cores; three runs | 5.0 (4.9 to 5.5) | **6.2** (5.9 to 6.8) | over 16 | 1.5 | 1.9 (1.9 to 2.0) | 6.5 to over 7 | **3.2** |
| Main job, busy cores; one run | 6.3 | 7.2 | 10.4 | 2.4 | 2.8 | 4.8 | **2.5** |
| Burst; one run | 3.2 | 4.5 | 11.7 | 0.7 | 0.9 | 3.3 | **4.8** |

"Over" means that the run's time ended before the slowest machines had finished. The phases of a publish, in the median idle run, and of the burst:

| ms | Share of the time | p50 | p99 | The limit: p50 | p99 | Burst: share | p50 | p99 | Its limit: p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Whole publish | | 85 | 404 | 28 | 110 | | 33 | 262 | 6.9 |
| Create | **33%** | 19.5 | 240 | 3.2 | 30 | **88%** | 30 | 262 | 2.7 |
| Write | 3% | 1.6 | 21 | | | 1% | 0.1 | 1.4 | |
| Close | 13% | 8.2 | 60 | 6.3 | 43 | 11% | 3.8 | 25 | 3.8 |
| Rename | 19% | 11.6 | 93 | 4.5 | 36 | | | | |
| The next machine's verification | 32% | 23 | 131 | 8.2 | 46 | | | | |
| Of that, its `open` | **23%** | 15 | 110 | | | | | | |

| The machines' time, up to the 90% | Waiting (idle) | Network stack and other | Node | Load tool | Taken by the host | Spinning thread | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Main job, idle cores | 36% | 36% | 18% | 2% | 7% | | 6% |
| Main job, busy cores | 0% | 29% | 14% | 2% | 18% | 37% | 4% |
| Burst | 57% | 26% | 13% | 1% | 3% | | 6% |

**So coordination sets the time**, not the disks or the node's code: machines wait for round trips, or spend their core on packets. A publish makes 13.6 remote calls and 5.7 flushes, against 4 and 4 in the limit. Those calls are 6.35 lock exchanges, 4.25 block writes (3.05 of them log records), 1.78 relays, 0.36 for directory times, 0.30 reads, 0.25 heartbeats and probes, 0.20 for staging and collection, and 0.16 footprints.

**The last ones were slower machines.** In each idle run, the last two lost 51 to 61% of their CPU time to their hosts. Their predecessors were among the next, and were mostly idle while they waited for them to verify.

With 32 threads per machine, as in the design size, and busy cores, p50 is 312 ms, p99 3.5 s, and the longest publish **6.5 s without a fault**.

## Traffic on one name

392 machines start together; one run each, without a fault. All results were right.

| Each machine | Until the last has finished, s | With 16 machines |
| --- | --- | --- |
| Renames its own file onto one name, and reads it | **33** (12 a second) | 0.4 |
| Opens one log, appends and closes, five times | **48** (41 a second); the row above overlapped it for 13 s | 0.5 |
| Increments a counter under `flock` | 13 (29 a second) | 0.5 |
| Reads one new file of 64 MiB | 6.0 | 1.1 for 32 MiB |
| Reads the same 50 new files of 20 KB | 2.4 | 0.1 |
| Lists 7,000 entries; runs `mkdir -p` and writes a file | 1.2; 1.1 | 0.1 |

## One fault at a time

All cores are busy. The figures are the longest call of a machine without a fault, from one run each.

| Fault | At 4,300 publishes/s | As fast as possible: 12,300/s |
| --- | --- | --- |
| A node pauses for 20 s | 2.8 s | 3.3 s |
| A node crashes, and starts again | under 1.5 s | under 1.5 s |
| The active controller pauses for 12 s | under 1.5 s | |
| 20 nodes of one rack restart together | | under 1.5 s; none was refused |
| A rack of 38 is cut off and loses power | | 4.7 s; in one second, the whole farm completed 25 publishes |

No healthy node was fenced. The 122,521 files that the rack had acknowledged in that run were read back, and `fsck` was clean with 2.8 million inodes.
So **with healthy links, the 6 s bound held for these five faults**. The 15 s of [1880](1880-proof-on-many-machines.md) probably need a second, partly faulty machine. That entry's slow and old disks, at 8.2 and 6.2 s, were not run again.

## A gray failure

In the first attempt, on 497 machines, about 65 had missing or intermittent links to some peers, by accident, for minutes. The farm fell from thousands of publishes a second to **40**, with a median of 15 s and a p99 of 103 s.
There were 402 evictions, up to 80 of them of healthy nodes. Two faulty nodes among ten reproduce it on one machine: a partly reachable node can only be fenced, the wrong end is often chosen, and it returns at once.
