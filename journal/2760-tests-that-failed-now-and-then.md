# Tests that failed now and then

**Problem.** One failed job fails CI, and it has about 450. Three failures had each been seen once, under overload, without logs.

**Method.** Plain repetition on saturated cores found nothing in 66 runs of 26 reproductions. These did find causes: measuring how much of its budget a
negative control uses, reading the branches that rarely run, and a copy of the harness that delays 30% of its signals and 10% of its commands by 0.1 to 0.5 s
and moves the active controller off node 0. That copy ran 215 reproductions, 7 at a time on three cores.

| Test | Cause | Evidence | Fix |
| --- | --- | --- | --- |
| Two cases of `BenchTest` | A thread that first ran after the deadline of 50 or 200 ms did nothing. | 9 and 3 of 48 runs failed under `SIGSTOP` pulses of 210 ms, and none afterwards. | Each thread runs at least one operation. `ThreadThatStartsAfterDeadlineRunsOneOperation` |
| `test_create_skips_permission_check_without_rule` | While the other process was preempted with its file present, the 1,500 attempts ended in a cached `EEXIST`. | One of 12 runs used 1,235 attempts for 5 creations. The race hits within 16 creations. | Only creations count. |
| `load_slow_system_disk_stalls_cluster` | If node 2 was the active controller, it called a method that does not exist. | `AttributeError` when forced | It calls `wait_for_recovery`. |
| `damage_removed_disk_drops_last_valid_copy` | It searched the disk image while the node was stopped. After `backfill_delay_seconds`, the intact disk was copied, and no damage remained. | 9 of 9 runs failed on saturated cores, and 0 of 15 afterwards. | It searches first. |
| `stop_concurrently` in `test_orderly_stop.py` | `node stop` returns when the node has unlocked its pid file, which precedes the exit by a moment. | One failure under load, and one in each of its two tests with a delay of 0.7 s in `exit`. | It checks the lock at once, and waits for the exit. Keeping the lock until the exit could make a stop wait for a hung disk. |
| `test_operator_trusts_the_only_copy_after_a_crash` | Between the two kills, substitutes copied from the second node, so no operator was needed. | One failure with 0.3 s between the kills | It pauses both nodes first. |
| `pages_holder_stores_through_inherited_mapping` | The scan for mappers gave up after 2 s, so a former holder's store was accepted. | 4 of 13 runs failed, and 0 of 24 afterwards. | The scan ends only after 2 s without progress. |

**The scan at a stop.** Two tests of `test_mount_views.py` once got `ENOTCONN`. That was not reproduced. It is what follows if the scan of the mount namespaces takes over 2 s.
Beside CI, the scan took 115 to 216 ms, mostly for the descriptors of 1,350 processes. From Linux 6.12 on the kernel lists every namespace, so the scan
now reads descriptors only if that list is refused, and takes 30 to 40 ms. With 150 more namespaces it takes 400 ms.
The limit stays: the scan holds the event loop, which must not lose its lease, and the next process waits only 3 s for the record.

**Wrong guesses.**

- A process whose `execve` waits for a paused mount does not block a scan of `/proc` on Linux 7.3.
- `test_open_directory_has_stale_mode_without_rule` seemed to need three or four of its five attempts. The real-time hog had been put on the core that handles
  the disk's interrupts. On another core, 10 of 10 attempts hit within 0.2 s of their 1 s.

**Unexplained.** `wutong interrupted` got no answer for 15 s after a kill, and passed 25 more runs under load. It waits up to 30 s for the nodes' checkpoints, but its client only 15 s.
A campaign's restart was refused, and 10 more under load were not. Six long reproductions and the setup of a seventh exceed their timeouts when the machine is three or more times slower than in CI.
