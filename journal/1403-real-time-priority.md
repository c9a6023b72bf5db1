# Real-time priority and synchronous disk writes while the CPUs are busy

**Problem.** With one spinning thread per core, `end-to-end` ran at about half of MooseFS's rate. A publish wakes the event loops 30 times, and they spent 7.5 ms in run queues for 3.6 ms of CPU time.

| Option, in a prototype on 16 nodes and 32 cores | Busy | Idle |
| --- | --- | --- |
| Maximum group weight, and a slice of 0.5 ms | 1.3x | |
| `SCHED_RR` always, without polling | 2.2x | 0.39x |
| Writes and flushes on the node's own threads, on top of that | 1.35x | 0.80x |
| **Both, only while the allowed CPUs have under 8% idle time, until they have 20%** | As above | Unchanged |

## Bounds

A thread of priority 2 checks every 50 ms, so the bounds hold even if the loop spins. They do not rely on the kernel's throttling, which `sched_rt_runtime_us` can disable.

| Danger | Bound | Rejected |
| --- | --- | --- |
| A spinning or flooded loop | It has the priority for at most 90% of one CPU and a quarter of all. | `RLIMIT_RTTIME` restarts at each sleep, so a flood evades it. |
| Hundreds of nodes on one machine, each within its share | A real-time thread waits only if others have every CPU. A loop that has waited for over a quarter of its CPU time pauses for a part of the next 50 ms that grows with the wait. All nodes take those intervals from one clock, so their pauses coincide. | `/proc/stat` does not separate real-time from other time. The first version paused for 250 ms: a hypervisor's stalls count as such waits too, and one paused node delays most publishes. |
| Scans of `/proc`, etcd and other children | `SCHED_RESET_ON_FORK`. It also resets the nice value, which the pools and children restore. | Promoting all threads |

The disk's threads have no budget of their own: they only make system calls for bytes that the loop has already handled, and follow its priority.
