# Publish latency during a deletion, third attempt

**Problem.** A deletion raised the publish p99 of a warm cluster 2.7 to 3.2 times. 141-deletion-latency.md blamed the index's
background threads.

**That was no longer the cause.** Temporary probes logged each publish by system call, and each event-loop turn of over 0.3 ms. They
were joined with scheduler traces and stack samples. Since those threads yield, no event loop waited a millisecond for one. A slow
publish instead fell in a period of 7 to 25 ms in which its own node's loop was saturated. It needs about ten turns there, so turns
of under 1 ms are enough, and a search for single long turns misses them.

| Found in the long turns | Change |
| --- | --- |
| `malloc`, and faults on new huge pages: a third of their time | See 161-two-heaps.md |
| In inode order, one lock master served thousands of files in a row | `wutong rm` moves to the next group after 32 files |
| After any delay, all overdue steps of a batch started at once | Steps are sequential, have low priority and do not catch up |
| Every checkpoint triggered a compaction of the whole index, which also invalidated RocksDB's cache | The trigger grows with the index |
| A tenth of the lookups missed that cache, and each woke a thread | They read the page cache with `RWF_NOWAIT` |
| A revoked directory's buckets were freed in one turn | In steps of 32 |
| With `rm -rf`, a log checkpoint freed 1,500 records in one turn, as did its trim | A checkpoint starts after 256 records |
| Destaging skipped tens of thousands of tombstones in one turn | 512 per turn |
| A write-back of 256 tombstones | 8 per node, from 64 |

Smaller changes: insertion hints for RocksDB's memtable, a pool for a generation's entries, and one sort less in the prefetcher.
**The changes were not measured one by one**: the development machine was too busy to resolve them. There, one run each with all but
the first row gave a p99 of 10.9 ms (`wutong rm`) and 8.9 ms (`rm -rf`), and with the first row 6.9 and 8.0.

Three alternating runs on a quiet machine with 32 vCPUs, 8 nodes, 1,000 publishes/s. The new build still lacked the destaging change
and the fixed trim threshold. Each figure is the median p99 of 5 s intervals, in ms, without and with the deletion:

| | Before | After |
| --- | --- | --- |
| `wutong rm -r`, 240,000 files | 6.2 → 6.0; 6.3 → 5.6; 2.1 → 4.4 | 2.3 → 3.0; 3.3 → 18.5; 3.0 → 3.9 |
| 16 `rm -rf`, 160,000 files | 2.4 → 6.8; 2.5 → 8.0; 2.1 → 7.5 | 2.5 → 6.1; 2.5 → 5.6; 2.2 → 4.5 |
| Their files/s | 12,061; 11,639; 11,366 | 10,473; 11,058; 12,052 |

The run with 18.5 had intervals of 44.5, 33.5, 3.5 and 3.0 ms. That is unexplained; on the busy machine, intervals of 55 ms also occurred
without a deletion. [Entry 1801](1801-one-machine-figures-of-earlier-releases.md#deleting-beside-live-publishes) has the runs with a million files.

**Tried without a result.** A scheduler slice of 200 µs, because the kernel's I/O completion worker sometimes waits for a polling event
loop. The difference was within the noise.

**What is left.**

- `rm -rf` is not paced, and at 12,000 files/s uses about 80% of the disk's synchronous writes. The median publish takes nearly twice
  as long, so the p99 has no margin.
- Each interval publishes into a new directory. Its first 32 publishes wait for the striping, and are a fifth to a quarter of the slowest 2%.
- Debian builds RocksDB with assertions and test hooks. A private build was not tried, nor was a format with fewer rows per tombstone.
