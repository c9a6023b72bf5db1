# What limits the rate of publishes on one machine

Medians of three alternating runs of 2 s, on 16 nodes, 32 vCPUs and Linux 6.18. The default build of c8e65860 has the [helper process](1601-durable-writes-in-a-helper-process.md).
"Taken" is the CPU time that the spinning threads lose, the caller's included.

| | 0870ca8 | c8e65860 | [Profile-guided](1602-profile-guided-build.md) | MooseFS |
| --- | --- | --- | --- | --- |
| `end-to-end --busy`, per second | 960 (868-983) | 2,992 (2,026-3,184) | 3,348 (2,524-3,407) | 2,003 (1,862-2,150) |
| Its p99; taken per publish, ms | 163; 6.2 | 60; 5.4 | 50; 4.9 | 62; 7.2 |
| `end-to-end`, per second | 3,923 (2,736-4,053) | 4,535 (2,654-4,567) | 4,637 (3,791-5,288) | 2,612 (2,477-2,634) |
| Its p99, ms | 45 | 49 | 62 | 43 |
| `hot-directory --busy`; idle, per second | | 10,945; 17,849 | 11,656; 18,500 | 4,158; 6,247 |
| `end-to-end --busy --rate 160`: p50; p99, ms | 18.3; 44.5 | 8.2; 28.2 | 6.9; 27.0 | |
| Cores taken per node at that rate | 0.15 | 0.15 | 0.14 | |

On the profile-guided build, `other-user`, `mkstemp` and `renderer` cost 1.05, 1.11 and 0.97 times the plain case. In the worst of three runs of 1 s, `mkstemp` cost 1.37 times.

## The loops' CPU time

With the disks on tmpfs, the idle rate was 5,570/s at 2.73 ms per publish in the loops, which is 95% of 16 loops. The busy rate was 4,119/s, close to 16 divided by the sum of the loop's and the caller's time.
A caller then spends 8.5 ms per publish in run queues. The inferred cause is that it wakes on the CPU of the loop that answered it, and waits until that sleeps.
So twice MooseFS's rate needs about a quarter less CPU time per publish, or a second loop.

| Share of a loop's time | |
| --- | --- |
| Kernel | 48%. `sendmsg` takes 17% and replies to FUSE 13%, mostly for wake-ups; `epoll_wait` takes 8%. |
| The program | 37%, flat |
| Cipher, libc, allocator | 5%, 5%, 4% |

A publish still makes 27 FUSE requests, of which 6.6 are GETATTR, and 8 remote calls.

## What gained nothing

| Attempt or guess | Result |
| --- | --- |
| Huge pages for jemalloc's heap | 3,250 against 3,447/s busy, and 5,119 against 5,169/s idle, with equal CPU time. |
| The guess that idle machines had regressed since 0870ca8 | Not reproduced in two runs each: `hot-directory` 10,119 against 10,064/s, and `shots` 6,094 against 5,976/s. One run of `small-writes` was equal. |
| No real-time priority on the idle machine | 1.20x, 0.85x and 0.95x in `hot-directory`, `shots` and `end-to-end`. Equal code differed by 1.19x on that host, so a loss of that size is not excluded. |
| Blocks from 48 KiB bypass the journal on the idle machine | 1.45x, 0.77x and 0.94x. The first case has no such block, which shows the noise. |
| Keeping the [sentinel](710-syncfs.md) for 2 s instead of 200 ms | On five nodes of a loaded machine, the other threads used 0.4 instead of 0.7 ms per publish at 10 frames/s per node, and the same at 2. Latency did not improve. It would delay the end of a connection after `umount`, so it was not kept. |
