# Real-time priority while the CPUs are busy

**Problem.** With one spinning thread per core, `end-to-end` ran at about half of MooseFS's rate. A publish wakes the event loops 30 times, and they spent 7.5 ms in run queues for 3.6 ms of CPU time.

| Option, in a prototype on 16 nodes and 32 cores | Busy | Idle |
| --- | --- | --- |
| Maximum group weight, and a slice of 0.5 ms | 1.3x | |
| `SCHED_RR` always, without polling | 2.2x | 0.39x |
| Writes and flushes on the node's own threads, on top of that | 1.35x | 0.80x |
| Both, only while the allowed CPUs have under 8% idle time, until they have 20% | As above | Unchanged |

The priority was kept. The synchronous writes were [withdrawn](#synchronous-writes-keep-a-process-alive).

## Bounds

A thread of priority 2 checks every 50 ms, so the bounds hold even if the loop spins. They do not rely on the kernel's throttling, which `sched_rt_runtime_us` can disable.

| Danger | Bound | Rejected |
| --- | --- | --- |
| A spinning or flooded loop | It has the priority for at most 90% of one CPU and a quarter of all. | `RLIMIT_RTTIME` restarts at each sleep, so a flood evades it. |
| Hundreds of nodes on one machine, each within its share | A real-time thread waits only if others have every CPU. A loop that has waited for over a quarter of its CPU time pauses for a part of the next 50 ms that grows with the wait. All nodes take those intervals from one clock, so their pauses coincide. | `/proc/stat` does not separate real-time from other time. The first version paused for 250 ms: a hypervisor's stalls count as such waits too, and one paused node delays most publishes. |
| Scans of `/proc`, etcd and other children | `SCHED_RESET_ON_FORK`. It also resets the nice value, which the pools and children restore. | Promoting all threads |

The disk's threads have no budget of their own: they only make system calls for bytes that the loop has already handled, and follow its priority.

## Measurements

`farmload/suite` on 16 nodes and 32 idle vCPUs: medians and ranges of three alternating runs of 2 to 3 s, without an error or a wrong answer. The new version is cb1a2840.
It has [one flush](1404-one-flush-per-small-write.md), other work of that day, and the synchronous writes, so these are not the gains of single changes.

| Per second | 0870ca8 | cb1a2840 | MooseFS |
| --- | --- | --- | --- |
| `end-to-end --busy` | 1,163 (1,121-1,213) | 3,036 (2,887-3,172) | 2,337 (2,332-2,451) |
| Its p99, ms | 178 | 69 | 70 |
| `hot-directory --busy` | 4,805 (4,563-7,638) | 8,808 (8,128-9,403) | 4,808 (4,366-4,811) |
| Its unlinks | 1,860 | 5,116 | 8,280 |
| `end-to-end --busy --rate 160`: p50; p99, ms | 15.1; 33.6 | 6.2; 15.4 | |
| `end-to-end` | 4,506 (4,479-4,639) | 4,245 (4,208-4,601) | 3,163 (2,882-3,519) |
| `hot-directory` | 18,539 | 18,131 | |

- On the idle machine, all nodes were promoted for 6 to 18% of `end-to-end`. The load itself can take the idle time below 8%, and the next check follows after 1 s. Checking sooner was not tried.
- With every other thread promoted too, the busy cases reached 3,355 and 10,708. They ran later on the same cluster, so that may be warm-up.
- With the first version's pause, on a host that stole CPU time, `end-to-end --busy` reached only 1,544 to 2,169. The pause is the suspected cause; the host differed too.
- With 100 nodes on 4 CPUs, the priority lost: 853 files/s against 1,228, in one run each. `local up` therefore disables it if nodes outnumber CPUs.

## Synchronous writes keep a process alive

A thread that waits for a hung disk cannot be killed, so the node never exited, and `storage_hung_disk_blocks_stop.py` failed on busy CPUs. Writes are therefore asynchronous again.
Only a flush without a write uses the node's own thread, because io_uring's worker blocks in the same way.

| `end-to-end --busy`, three nodes on 4 CPUs of a loaded machine with Linux 7.3 | Per second |
| --- | --- |
| Synchronous writes | 621 (572-647) |
| An asynchronous write, and then a flush on a thread | 601 (573-639) |
| **Writes through io_uring** | 621 (584-699) |

The prototype had gained 1.35x on Linux 6.18, so the table above can overstate this version. A child process that shares the node's memory could make the writes, and outlive it; [entry 1601](1601-durable-writes-in-a-helper-process.md) does that.
