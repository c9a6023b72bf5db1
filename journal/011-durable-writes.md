# 011: Durable writes with io_uring

**Problem.** A durable write is on the path of every commit, and must also make earlier completed
writes durable.

Median latency in three alternating runs of `runtime_benchmark disk` (ext4 file, virtio disk with a
write-back cache and no FUA). Other load grew during the runs, and the linked variant also lacked
the `sched_yield` of journal 010, so the comparison is rough.

| Case | Write linked to `fdatasync` | `RWF_DSYNC` |
| --- | --- | --- |
| 4 KiB overwrite | 173, 179, 241 µs | 109, 128, 163 µs |
| 64 KiB overwrite | 171, 203, 239 µs | 121, 146, 192 µs |
| 4 KiB overwrite, 16 in flight | 455, 672, 884 µs | 426, 576, 467 µs |
| 4 KiB into a hole | 268, 546, 721 µs | 302, 310, 394 µs |

Both take one system call. The likely cause of the difference is that io_uring runs `fdatasync` on a
worker thread, which is one more wake-up.

**Choice.** `RWF_DSYNC` may become a FUA write, which does not flush earlier writes. So the disk
counts completed non-durable writes, uses `RWF_DSYNC` while all of them have been flushed, and links
an `fdatasync` otherwise. The first durable write after opening always flushes, because an earlier
process may have left writes in the cache.

A write into a hole takes two to three times as long as an overwrite, so a journal should be written
once before use.
