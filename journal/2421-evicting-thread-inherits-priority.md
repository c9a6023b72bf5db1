# A job that evicted a small file blocked the event loop

**Found by** an independent test of the client. [Entry 634](634-evictions-blocked-the-event-loop.md) had left this as one short wait.

**How it showed.** A `SCHED_IDLE` job on a busy core evicted 200 frames of 4 MB while `ls -l` listed them. The loop slept in `__wait_on_freeing_inode` until the node was fenced.

**Cause.** Each notification waits in `ilookup5` for an eviction of its inode. The limit of 4 MiB bounds that eviction's CPU time, not its duration.

| Option | Verdict |
| --- | --- |
| Treat every file with pages as large | On paper: such files lose their timeouts, and a thread can be preempted while it evicts an inode without pages too. |
| Send every notification from a worker | On paper: a thread switch for each first lookup, and the invalidations that must precede a reply become waits. Peers would still wait for the job. |
| **Lend the evicting thread priority** | Chosen. It covers every inode, and changes no protocol. |

**Fix.** The loop counts its notifications. `EvictionMonitor` sees one that lasts 20 ms, finds the threads with `evict` or `iput` in their stacks, and boosts them.
It keeps that list while the waits recur, because a sweep can follow the job from file to file. 12 of 12 rounds then had no fence.

**Tests.** `EvictionMonitorTest`, and `client_eviction_of_small_frame_fences_node.py`.

**Cost.** One thread per mount, which wakes every 20 ms while there are notifications, and three atomic operations for each.

**What remains.** The loop does still wait: up to 40 ms, plus one scan of `/proc`. The wait is unbounded if the node is refused real-time priority, or if the thread is exiting or belongs to the kernel.
The watchdog's invalidations for a paused node have no monitor.

## Three more from the same test

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Closing a removed `O_RDWR` file of 4 GiB stalled the node for 0.5 to 0.7 s. | The node's own write-back descriptor was the last reference, and the loop answered its RELEASE. | A worker answers it: 0.02 s. | `LateCallerTest.ReleaseOfWriteBackDescriptor*` |
| An exiting `SCHED_IDLE` job stalled a growing file for 15 s. | The grace period waited for it, and it cannot inherit a priority. | It counts as exited: 0.07 s. | `ProcessStatusTest.ExitingThreadIsNotRunnable` |
| A reader's `execve` deadlocked an append on Linux 6.1.0-47. | `MayBeInCachedRead` read `syscall`, which waits for the `execve`. | It reads `status` first. | `ProcessStatusTest.SystemCallOfLoading*` |

**What failed.** The first fix for the exiting job only made it not runnable. `MayBeInCachedRead` then took its "running" for a read, and the stall lasted for the whole exit, over 80 s.
