# A caller without a CPU stalled the other users of its directory

**Found** while tracing the open stall of [entry 2057](2057-exchange-of-file-and-directory-never-ended.md). That this was its cause is **not proven**.

**How it showed.** A `SCHED_IDLE` job on a busy core looks up names, a peer changes the directory, and a local `rmdir` there waits: 3.4 and 3.7 s in two of three rounds, beside 16 busy processes.

**Cause.** A reply starts its timeout only when its caller runs. `WaitForEntries` holds the directory's GETATTR until the name has expired, and `ExpireEntries` first waits for that caller.
The waits for readers, grace periods and invalidations lent their thread the node's priority; `WaitForCalls` did not.
The picture fits entry 2057: the starved thread is runnable and no expiry has started, so a list of blocked threads shows only the GETATTR and whatever queues behind its lock.
The tree workload has such threads, in `call_starved`.

**Fix.** `WaitForCalls` lends the priority every 50 ms, for all of its users. A kernel without the expiry of single names now also waits there. The three rounds took under 0.01 s each.

**Tests.** `StarvedCallerTest.UnappliedLookupDoesNotBlockItsDirectory`, and `names_starved_caller_stalls_directory.py`.

**Cost.** On a saturated machine, each wait of over 50 ms uses a worker for 2 ms per thread.

## Attempts at the original stall

None of these showed a call of over 7 s, on the program without the fix and with disks in memory.

| Load | Runs |
| --- | --- |
| 8 clusters on 4 cores | 8 of 240 s |
| 18 clusters on 4 cores | over 100 of 12 s |
| 10 clusters on 4 cores, with a pause after each round, in case later calls hide a lost wake-up | 1,929 rounds |
| 3 clusters and 12 busy processes on 2 cores | 3 of 40 s |

**Wrong guess.** The refresh thread cannot starve the GETATTR of a worker: it is of kind `kDescriptors`, and a GETATTR needs only later kinds.

**To trace the next one** no special build is needed. A suspended coroutine's frame starts with the address of its `.resume` symbol, and its fourth word is its awaiter's frame.
A scan of `/proc/PID/mem` for those addresses lists what each request awaits.
