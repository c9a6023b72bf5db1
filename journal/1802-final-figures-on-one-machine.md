# The one-machine targets, measured on the final code

Commit 8077d06d, release 0.2.1 (0870ca8) and MooseFS ran in turn, three times, with the [manual's method](../docs/performance.md#method). The `end-to-end` cases ran for 8 s, and the others for 3 s.
For the busy `end-to-end` cases, the load generator also read `schedstat` before and after the phase, and timed each call.

The vCPUs waited 42, 3 and 146 s for the host in the new code's runs, and 23, 2 and 14 s in the others'. So the noise is against the new code; the second round alone gives 1.35 times MooseFS busy, and 1.49 idle.
A ratio above 1 means that the new code is better.

| | 0.2.1 | 8077d06d | Ratio | MooseFS | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `end-to-end --busy`, per second | 1,290 (1,136–1,353) | 3,318 (2,985–3,732) | 2.57 | 2,655 (2,455–2,759) | 1.25 | 2 |
| Its p99, ms | 123 (113–128) | 43 (38–48) | 2.89 | 43 (40–45) | 1.00 | 1 |
| `end-to-end`, per second | 4,860 (4,676–4,985) | 4,579 (4,207–5,296) | **0.94** | 3,395 (2,825–3,558) | 1.35 | 2.1 |
| Its p99, ms | 32 (28–32) | 39 (37–45) | **0.82** | 28 (26–37) | **0.71** | 1 |
| `hot-directory --busy`, per second | 3,732 (3,054–7,141) | 9,103 (5,491–12,666) | 2.44 | 4,212 (4,135–4,697) | 2.16 | 3 |
| Its p99, ms | 53 (24–80) | 19 (15–38) | 2.77 | 31 (28–34) | 1.64 | 1 |
| `hot-directory`, per second | 16,987 (16,317–18,401) | 16,290 (13,593–16,496) | **0.96** | 6,342 (6,283–6,815) | 2.57 | 4.5 |
| Its p99, ms | 12 (12–14) | 15 (14–21) | **0.84** | 36 (32–38) | 2.44 | 1 |
| `shots`, per second | 7,482 (6,679–7,918) | 6,970 (5,497–7,000) | **0.93** | 4,500 (3,679–4,799) | 1.55 | 2.5 |
| Its p99, ms | 20 (20–22) | 30 (28–41) | **0.67** | 25 (23–36) | **0.84** | 1 |
| `handoff`, per second | 4,004 (3,889–4,363) | 4,449 (3,555–4,960) | 1.11 | 2,989 (2,963–3,263) | 1.49 | 2.2 |
| Its p99, ms | 7.9 (7.4–8.9) | 7.2 (6.2–10) | 1.09 | 11 (11–11) | 1.58 | 1 |
| `small-writes`, per second | 8.8 (8.0–9.1) | 8.2 (6.7–8.8) | **0.93** | 8.2 (7.8–8.5) | 1.00 | 1.5 |
| Its p99, ms | 160 (156–163) | 178 (153–212) | **0.90** | 140 (137–153) | **0.79** | 1 |
| `assets`, per second | 33,740 (20,510–35,083) | 35,028 (16,891–40,327) | 1.04 | 7,261 (7,063–7,916) | 4.82 | 9 |
| Its p99, ms | 4.3 (4.1–14) | 5.3 (4.7–11) | **0.81** | 10 (9.6–11) | 1.95 | 1 |
| Unlinks of `hot-directory`, per second | 8,421 (7,923–8,607) | 12,296 (11,434–13,420) | 1.46 | 17,053 (16,931–17,329) | **0.72** | 1 |
| The same, busy | 1,897 (1,857–2,308) | 7,065 (3,194–8,660) | 3.72 | 9,871 (9,674–10,629) | **0.72** | 1 |
| `--busy --rate 160`: p50, ms | 17 (15–19) | 5.1 (4.5–33) | 3.29 | 8.0 (8.0–8.0) | 1.57 | 3 to 0.2.1 |
| Its p99, ms | 37 (35–45) | 23 (23–207) | 1.61 | 20 (20–20) | **0.84** | 3 to 0.2.1 |
| CPU time taken per publish at full speed, ms | 4.9 (4.4–4.9) | 4.6 (4.1–5.2) | 1.06 | 5.4 (5.0–6.2) | 1.18 | 1.33 to 0.2.1 |
| The same at that rate | 11 (10–16) | 9.8 (8.8–37) | 1.17 | 15 (14–15) | 1.51 | 2 to 0.2.1 |

**Every target for a rate is missed**, in the quiet round too. The p50 at a farm's rate meets its target.

**The headline fell from [1.49](1603-what-limits-a-publish.md) to 1.25**, although Wutong's rate rose from 2,992 to 3,318. MooseFS's rose from 2,003 to 2,655.
That measurement ran for 2 s on a new cluster, and this one for 8 s after another case. The two were not compared on one machine.

## Causes

| `end-to-end --busy`, ms per publish | 0.2.1 | 8077d06d | On tmpfs, for 5 s | MooseFS |
| --- | --- | --- | --- | --- |
| Per second | 1,290 | 3,318 | 4,603 | 2,655 |
| CPU time taken | 4.9 | 4.6 | 3.6 | 5.4 |
| Of that, the servers' main threads; the callers | 3.2; 0.62 | 3.0; 0.75 | 2.6; 0.59 | 0.72; 0.56 |
| Those threads in run queues | 6.4 | 0.04 | 0.03 | 0.92 |
| The caller in run queues | 9.6 | 6.5 | 7.1 | 3.7 |

- Real-time priority has removed the loops' waits for a CPU. That is the gain over 0.2.1; the CPU time of a publish is nearly the same.
- The shared disk costs 28% of the rate, and 1 ms of CPU time. On tmpfs the ratio would be 1.73, so a faster disk would not reach 2 either.
- On tmpfs, 16 divided by the loop's and the caller's time is 5,060/s, and twice MooseFS is 5,310. The caller spends half of a publish in run queues. [Small savings](1800-small-savings-per-publish.md) gave 1%.
- Idle, tmpfs gives 6,042/s, or 1.78 times MooseFS.
- At 160/s, the nodes' threads take 5.7 ms of the 9.8, against 6.1 of 11.4 in 0.2.1. The callers take 0.7. The rest, in the disk helpers, etcd, the kernel and the host, was not split.

**Idle machines have lost something.** Their rates are 4 to 7% below 0.2.1's in four cases, with overlapping ranges. The p99 of `end-to-end` and `shots` is worse in every run.
The cause was not found. An untested guess is that 16 polling loops and 64 callers make the machine count as busy at times, so that the loops stop polling.

## Callers

Each is the ratio to the plain case of the same run, with `--busy`. The target is at most 1.25.

| | Time per publish | Loops' CPU time per file |
| --- | --- | --- |
| `other-user` | 1.17 (0.99-1.17) | 1.09 (1.09-1.11) |
| `mkstemp` | 1.17 (1.13-1.33) | 1.08 (1.06-1.11) |
| `renderer` | 0.97 (0.85-1.04) | 0.99 (0.94-0.99) |
| `one-mount`; its time is against four threads on one mount | 0.84 (0.78-0.89) | 0.93 (0.82-0.98) |

One mount reaches a sixth of the rate of 16, and its p99 with 32 threads is 216 ms.

## The crash state

With `crash_timeout_seconds=0`, `end-to-end --busy` on tmpfs reached 4,599 (4,571-4,659) per second, against 4,603 (4,481-4,650). The loops took 2.57 ms per publish in both.

## Ten minutes

Four nodes repeated `end-to-end --busy --seconds 10`, which publishes, verifies and deletes. They ran on four cores of a loaded development machine, with disks of 2 GiB on tmpfs, so a disk's ageing is not covered.

| Commit | Files | Per second in the first; last two minutes | Slowest; fastest round | A node's peak memory, of 1,024 MiB |
| --- | --- | --- | --- | --- |
| 7da893c9, an hour earlier | 515,652 | 1,154; 1,178 | 933; 1,326 | 158 |
| abe4a50c | 412,084 | 1,131; 848 | 684; 1,250 | 159 |
| abe4a50c again | 484,656 | 1,081; 1,117 | 953; 1,191 | 158 |

The second run dropped twice and recovered each time, which could have been the machine's other load or a decay. So the third ended with five rounds that alternated with a new cluster:
990 (945-1,061) per second on the old one, and 949 (735-1,023) on the new. No run had a failed call or a wrong answer, and `fsck` was clean.
