# How fast a repair may run

**Problem.** A swapped disk was the only target of its own repair. The goal was ten times that rate on busy machines, with read p99 within 1.5x.
All runs are `bench/repair.py` on 32 two-core virtual machines, one run for each row unless it has several figures.

The first guess was that 31 targets would be enough. They gave 57 MB/s, against 38 MB/s for one target. The rate limiter takes a request
of over 10 ms for a disk quota, and with busy cores every node has such requests. Each node then held a rate of a few MiB/s, and the slowest one set the time.

| Without encryption | Rate | p99 |
| --- | --- | --- |
| Many targets, throttle unchanged | 57 MB/s | 1.05x |
| No rate limit, half of the disk's time, requests of 128 KiB | 503 MB/s | 1.77x |
| The same with 256 KiB | 668 MB/s | 1.92x |
| No rate limit, 60%, two requests at a time, not waiting for an idle disk | 420 MB/s | 1.69x |
| A minimum of 16, 24, 32 MiB/s for each disk | 147, 260, 289 MB/s | 1.17x, 1.34x, 1.26x |
| A minimum of 12 MiB/s for each group, with 128, 256, 512 KiB | 198, 172, 223 MB/s | 1.25x, 1.25x, 1.27x |

A disk request took under 1 ms of a read's 32 ms, so the delay is in the CPUs: `top` showed the node and the network tunnel each going from about 5% to 13% of a
core. The throttle's feedback sees only the disk, so it cannot find this limit, and a fixed rate has to. The last row was probably held back by the groups with logs, which
then took all small files.

| With encryption, and even groups | Rate | p99 |
| --- | --- | --- |
| 20 MiB/s for each group | 253, 216, 202, 275 MB/s | 1.72x, 1.60x, 1.53x, 1.57x |
| 16 MiB/s, no quota detection; the same with 256 KiB | 233; 265 MB/s | 1.23x; 1.47x |
| 12 MiB/s with the three changes below (chosen) | 305, 310, 297 MB/s | 1.39x, 1.33x, 1.25x |

A higher minimum was both slower and worse for reads: most disks finished in 3 s, at a p99 of 1.7x, and a few took 8 s. A log of the throttle's state
showed the last of these three causes, and reading the code suggested the others. They were fixed together, and not measured separately.

- A request that starts late could make up for only 5 ms, less than another program's time slice. At the minimum rate it is now 40 ms.
- Both ends of a copy paused for up to 0.6 s to measure a latency baseline. A repair now does that only after 20 s.
- Four random stalls sometimes looked like a quota's period. It now takes five, within 4 ms instead of 10.

## The minimum on a disk with a real quota

A minimum above a quota would stall every read, so periodic stalls lower it. A fixed 40% of the quota gave 17x in simulation when the foreground took half of
it. The minimum is now 55% of what the foreground leaves, which gives 1.00x once the quota is recognized.

## The comparison

Release 0.1.0 gave 20, 20, 22, 28, 38, 54 and 63 MB/s in seven runs, depending on when its one limiter saw a stall, and 57 MB/s when the swapped node's
cores were idle. The gain is 11x over the median and 14x over the three runs that alternated with the final code, but 4.9x over the fastest run. Ten times that run was
reached only at 1.92x.
