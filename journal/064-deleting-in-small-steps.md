# Deleting in small steps

**Problem.** `wutong rm -r` deleted about 6,000 files/s, and raised the p99 of live publishes 2.8 to 7.7
times. The machine was too loaded for timings, so counters and `perf` guided the changes. Steps are for
50,000 to 150,000 files that other nodes had just created.

| Step | Lock requests per file | Lock messages per file |
| --- | --- | --- |
| Before: 256 unlinks start at once, and the walk prefetcher requests their locks again | 2.5 | 6.1 |
| 16 or fewer at a time per batch, without the prefetcher | 2.0 | 5.1 |
| X on the directory if the node holds S. Idle holders of IS had forced a bucket lock per name | 1.0 | 3.0 |
| `rmdir` scans 512 blocks per page. With 1, each tombstone cost a round trip | 1.0 | 2.0 |

The last cause was not in the unlink at all. The simulated batch needed two messages per file and the
real one three, which pointed at `rmdir`. The fix applies to `rm -r` too.

**Long turns of the event loop.** Four kinds of batch grew with the deletion rate, and now have a bound.
They were changed together, so their separate effects are not known.

| Batch | Before | Now |
| --- | --- | --- |
| Lock requests and inode reads | 1,024 | 32 |
| Tombstones written home | All of 200 ms | About 256 |
| Idle locks released | All of 50 ms | 32 per step |
| Entries in a later page of a listing | 2,048 | 512 |

A temporary probe then found turns of over 0.7 ms in 1% to 5% of the deleting node's CPU time. Dropping
the cached buckets of a large directory still takes up to 9 ms, once per directory. A batch waits 5 ms
before it asks for a flush, so that a small window does not multiply the log records.

**Pacing.** 50,000 files, 8 nodes, load average 42, one run each; p99 without deletion was 5.7 to 9.0 ms.

| `wutong rm` options | Files/s | Publish p99, ms |
| --- | --- | --- |
| `--threads 8` | 21,782 | 20.0 |
| `--threads 4` | 17,189 | 20.4 |
| `--threads 4 --rate 11000` | 10,868 | 13.8 |
| **`--threads 2`**, the new default | 17,337 | 10.7 |

A rate limit helps less than fewer threads, presumably because each batch still runs at full speed. The
price of 2 threads is a low rate where round trips take milliseconds. Feedback from foreground latency
was not built: the deleting node does not see other nodes' publishes. The million-file runs in
[entry 1801](1801-one-machine-figures-of-earlier-releases.md#deleting-beside-live-publishes) still miss the target.
