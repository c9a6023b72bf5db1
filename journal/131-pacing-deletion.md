# Pacing a deletion

**Problem.** On a quiet machine `wutong rm -r` was fast enough, but live publishes had a p99 of up to 17 ms. Neither fewer threads
nor `--rate` helped, because each batch still ran at full speed. A probe on 8-core machines, joined with `perf`, found event-loop
turns of over 1 ms in 6 to 17% of the time: the allocator, batches of lock requests, and hundreds of lock releases in one message.

Each figure is one run.

| Change | Effect |
| --- | --- |
| Unlink in inode order | Remote calls per file 0.75 → 0.24 (on different machines) |
| jemalloc | 20 to 28% more files/s; see 132-returning-memory.md |
| Start 8 unlinks every 0.5 ms, and send at most 64 deferred releases together | Not measured separately. With all the above, such turns take 0.1 to 0.2% of the time on 32 vCPUs |
| `bytes_per_sync` for the index | Meant to spread the write of a compaction. No gain was visible: p99 stayed at 10 to 12 ms |

8 nodes on 32 vCPUs, 200,000 files, 1,000 publishes/s:

| | Files/s | p99 of each interval, ms | Time in journal batches of over 4 ms |
| --- | --- | --- | --- |
| No deletion | | 4.6 to 6.2 | |
| `--rate 10500` | 10,472 | 8.0 to 10.9 | 0.7% |
| `--rate 0` | 22,586 | 12.4 to 14.7 | 1.1% |

**Choice.** A default of 12,000 files/s with 4 threads. On a cluster that cannot sustain it, the 64 requests in flight are the limit.
Feedback from foreground latency was not built: halving the rate lowers p99 by only 30%, and the target rate leaves no room.

**What is left.** The event loops are no longer the cause. Journal batches of 4 to 11 ms are, and all stores share one disk. The
store's checkpoints, which run 8% of the time during a deletion, are the suspect; that is not confirmed. With 4 nodes on an 8-core
machine, p99 was three times its idle value even at 6,000 files/s.
