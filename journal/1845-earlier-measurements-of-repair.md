# Repair and resync on real disks, in earlier releases

The manual carried these measurements until its figures were limited to the current code. Entries [242](242-repair-rate.md) and [117](117-throttling-real-disks.md) have the decisions behind them.

## A lost disk

`bench/repair.py` ran on 32 virtual machines of 2 cores, with a round trip of 2 ms and a busy loop on every core. Each of 31 nodes reads 128 KiB
50 times a second, from disks, and publishes 10 files a second. The last node restarts with another disk, which replaces 1.6 to 2.1 GB.
The time runs from that restart until health is `ok`. The runs of the two versions alternated.

| Version, disk | Time | Rate | Read p99 before | Read p99 meanwhile |
| --- | --- | --- | --- | --- |
| After entry 242, a new disk | 5.3, 5.3, 5.8 s | 305, 310, 297 MB/s | 34 to 37 ms | 1.39x, 1.33x, 1.25x |
| 0.1.0, a new disk | 68, 103, 100 s | 28, 20, 22 MB/s | 33 to 37 ms | 1.03x, 1.04x, 1.06x |
| After entry 242, its own disk as it was when empty | 50, 42 s | 36, 43 MB/s | 37 ms | 1.05x, 1.01x |

Four other runs of 0.1.0 gave 20 to 63 MB/s, so the gain is between 5 and 15 times. Only the later version encrypts. The test network runs on the
machines' own cores, which makes each copied byte delay reads more than a real network would.

A repair takes as long as its largest group, which got about 10 MB/s here. Projected for a disk with 830 GB in 32 groups, that is 45 minutes at the throttle's minimum. Disks that do not stall go faster.

## Resync beside reads

`bench/resync.py` restores one node's disk to its empty state, while a node without a disk reads
128 KiB at Poisson arrivals from 64 MiB files of Zipf popularity. At least 99% of the bytes come from
a disk. The target is a p99 within 1.25 times that of the same load without a resync, at 20% of the idle
rate. **Both are met in simulation. On real machines the rate was 19.95% to 33%, and the latency was met in 7 of 12 runs;
the others gave 1.30x to 1.91x.** Ratios compare with the phase in which the node is down.

Separate virtual machines of 8 cores: two sources capped at 64 MiB/s, a target at 256 MiB/s, 2 GiB to copy,
400 reads/s and 20 s for each baseline (15 s unthrottled). The runs are consecutive, and the idle rate was 123 MB/s.

| Run | p99 healthy | p99, node down | p99 in resync | Rate |
| --- | --- | --- | --- | --- |
| 1 | 14 ms | 17 ms | 19 ms (1.16x) | 32 MB/s (26%) |
| 2 | 14 ms | 20 ms | 16 ms (0.78x) | 33 MB/s (27%) |
| 3 | 13 ms | 13 ms | 26 ms (1.91x) | 35 MB/s (28%) |
| Unthrottled | 19 ms | 38 ms | 8,700 ms (227x) | 95 MB/s (77%) |

These machines cannot resolve 1.25x: the two baselines of one run differ by up to 2x. A read spends 0.1 ms
at the disk and about 4 ms in network tunnels.

Five nodes that share the uncapped disk of one virtual machine, as in
`bench/resync.py local DIRECTORY --baseline-seconds 10`: 2 GiB to copy and 2,000 reads/s. The last column
is the same load beside a plain `fio` copy at the resync's rate, which is the delay that the device causes.

| Machine | Idle rate | p99, node down | p99 in resync | Rate | `fio` copy |
| --- | --- | --- | --- | --- | --- |
| 32 cores, 7 s baselines | 781 MB/s | 2.1 ms | 2.3 ms (1.13x) | 225 MB/s (29%) | 1.45x |
| | 993 MB/s | 1.7 ms | 2.6 ms (1.49x) | 267 MB/s (27%) | 0.80x |
| | 978 MB/s | 2.0 ms | 2.2 ms (1.10x) | 276 MB/s (28%) | 0.90x |
| 8 cores, A | 794 MB/s | 2.6 ms | 3.0 ms (1.16x) | 265 MB/s (33%) | 1.13x |
| | 1,114 MB/s | 1.8 ms | 2.0 ms (1.14x) | 258 MB/s (23%) | 1.17x |
| | 970 MB/s | 1.7 ms | 2.2 ms (1.30x) | 303 MB/s (31%) | 1.08x |
| 8 cores, B | 948 MB/s | 5.0 ms | 6.8 ms (1.35x) | 189 MB/s (20%) | 0.92x |
| | 952 MB/s | 2.7 ms | 3.3 ms (1.21x) | 241 MB/s (25%) | 1.11x |
| | 1,095 MB/s | 2.1 ms | 3.0 ms (1.40x) | 312 MB/s (28%) | 1.98x |

The median is 1.21x for the resync and 1.11x for the copy, and single runs of both vary widely. The idle rate is 1.9 to 2.7 times the 420 MB/s
that 3 TB in 2 hours needs. Run the benchmark on an otherwise idle disk: the discards after a removal of
several GiB can delay its reads by 0.5 s.

## A short absence, with the index of 3 TB

`bench/resync_large_index.py` gives each of three nodes 3 million index entries. They are **synthetic**:
160 bytes stand for each 1 MiB block. The time runs from the process's start until the cluster is
healthy, on 32 cores at a load average of about 45, in one run.

| Changed while the node was down | Copied | Entries listed | Time | Peak memory |
| --- | --- | --- | --- | --- |
| Nothing | 0 | 32,505 | 0.9 s | 50 MiB |
| 0.8 MB in existing files | 0.81 MB | 35,094 | 0.8 s | 48 MiB |
| 80 MB in existing files | 80.7 MB | 10,366 | 0.7 s | 89 MiB |
| 1 GiB of new files, which avoid its groups | 15 KB | 1,179 | 0.7 s | 38 MiB |
| 49,152 blocks deleted | 0 | 14,912 | 0.7 s | 51 MiB |
| Its disk was erased; the repair goes to the other disks | 0 | 1 | 19 s | 30 MiB |

A reboot of a 3 TB node therefore costs seconds. If all its data has changed, that sets the time. Projected:
52 minutes at an idle 960 MB/s, and 3.2 hours at a throttled 260 MB/s.

## Rolling restart

`bench/rolling_restart.py` stops and starts each of four storage nodes, three of them controllers,
while two other nodes publish. In five runs on 32 heavily loaded cores no call failed, and the longest
publish took 89, 95, 190, 268 and 652 ms. Programs on the restarted node itself lose their mount.

## A killed process

`bench/failover.py`, when [failover without the lease](272-failover-without-the-lease.md) was new. On a 32-core virtual machine with a load average of 49 to 92, the longest publish of the other nodes was:

| Killed node | Release 0.1, 3 kills | With it, 6 kills |
| --- | --- | --- |
| Storage node | 2,908 to 3,104 ms | 66 to 123 ms |
| Standby controller | 2,846 to 3,037 ms | 106 to 190 ms |
| Active controller | 3,384 to 3,459 ms | 178 to 319 ms |

On 32 two-core virtual machines with every core busy, each publishing ten 32 KiB files a second in the same way, three kills of each
kind gave 107 to 201 ms, 245 to 359 ms and 512 to 592 ms. Replaying the log and releasing its locks took 64 to 155 ms of that.
