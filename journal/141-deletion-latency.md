# What raises the publish p99 during a deletion

**Problem.** 131-pacing-deletion.md suspected slow journal batches on the shared disk. That was wrong.

**Method.** 8 nodes on a quiet machine with 32 vCPUs, a million files, 1,000 publishes/s, jemalloc. Temporary probes logged every
publish and every long event-loop turn, and were joined with `perf` traces of block requests and of the scheduler.

| Suspect | Finding |
| --- | --- |
| The disk | A deleted file costs 0.95 reads and under 0.1 writes. The p99 of a flush rises from 0.10 to 0.16 ms. Flushes explain 1 to 7 of the 300 slowest publishes. |
| Long turns | They take no more time than without the deletion. The longest, about 8 ms, are mostly faults on new huge pages, which are slow in this virtual machine. |
| **Run-queue delays** | They overlap over 80% of the slowest publishes. The index's merges, expiry and compactions take about 2 CPUs in all, and hold one for a whole tick of 4 ms. |

Most vCPUs were idle, but this kernel packs threads onto few of them. A machine that renders has no idle CPU either.

| Option | p99 of 5 s intervals, ms |
| --- | --- |
| Background threads at nice -10, with tracing | 14.4; 12.4; 11.6; 13.8 |
| At nice 19, with tracing | 23.2; 35.0; 35.8; 12.4. They starve beside a polling loop, presumably while they hold locks that it needs. |
| Transactions of 256 rows instead of 2,048, without tracing | 10.0; 8.2; 9.1; 8.4 |
| **The same, and a yield every 100 µs** | 6.8; 7.5; 7.1; 5.3; 6.1; 6.5 |

Each pair of rows alternated within one deletion. The smaller transactions were not measured alone. The yield backs off when another
thread keeps the CPU, which should cost a checkpoint at most half of its speed on a saturated machine; that was not measured.

**The publish path is unchanged** within the spread. 16 nodes, old and new in the order ABBAAB, on a contended host:

| Files/s | Before | After |
| --- | --- | --- |
| `frames` | 3,198; 3,758; 3,712 | 3,615; 3,902; 3,048 |
| `shots`, 2.5 s | 9,083; 9,005; 8,992 | 9,738; 9,505; 6,653 |
| `hot-directory`, 2 s | 19,071; 22,681; 19,601 | 21,296; 20,988; 21,441 |
| its unlinks | 10,389; 10,938; 10,312 | 10,543; 10,606; 10,227 |
| Mean peak, MiB | 109; 132; 117 | 141; 127; 135 |

**The target is still missed.** The p99 during a deletion is now about 7 ms, but that of a warm node without one is 2.7 ms. A
ratio under 2 appears only while the heap grows, because its page faults raise the baseline to 6 ms.

**Not built.**

- Pacing by feedback. The resync throttle schedules disk time, which is not the cause, and 10,000 files/s leave no room to slow down.
- Less index work, which is the next step. A file leaves two tombstones on two replicas, and each costs two insertions and two
  deletions, plus its digests. Compaction takes a third of the background CPU time, probably because every flushed file has enough
  deletions to trigger one.
- Fewer requests per plain unlink. 130-one-unlink.md has the profile: two synchronous writes each, of the disk's 30,000 per second.
