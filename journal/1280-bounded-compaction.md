# One commit rewrote a whole file

**Problem.** A program that overwrites one record in each MiB of a file brings all windows to 128 blocks in the same pass. That commit rewrote the whole file:
18 s for 1 GiB on disks of 100 MiB/s, against a promise of 5 s (`space_compaction_exceeds_5s`).

| Option | Result |
| --- | --- |
| A factor from 0.5 to 1 on each window's limits, from a hash of its largest block's number | The largest commit of a 128 MiB file fell from 128 MiB to 4 and 12 MiB in two write patterns, for 9% and 15% more rewriting in total. It is no bound: the limit of joinable extents depends on the commit, so a sparse commit after dense ones finds every window over it. |
| `write` waits while its file's commit is over 1 s old | Not built. The late writes are those that were buffered *before* the slow commit started, so it bounds nothing for them. It would also block writers during each failover. |
| A commit of over 1 s skips the compactions that the extent limit does not require | Alone, the skipped windows reach 384 extents together. |

**Chosen.** The first and the last together. In the sparse-after-dense case on disks of 10 MiB/s, 18 of 64 writes survived a crash after 5 s before, and all do now (`CompactionTest`).
A compaction that the extent limit requires is never skipped; a window gets there only if one commit adds over a hundred extents to it, or every commit runs out of time.

## The rewrite at a flush

After a peer had written the inode and a replica was lost, a flush rewrote every written window that had *any* block in a degraded group, and beyond 64 runs all windows between them.
It now records the written bytes, in up to 16,384 runs, and rewrites a window only if those bytes are in such a group: 16 KiB instead of 2.6 MiB in `MovedBlocksTest`.
The prototype visited each run once for each group, which is up to 500,000 scans of map pages. One pass for each group now tests each extent against the runs.

**A regression of the staggered limits.** A commit between the two requests of a 1 MiB overwrite now preferred a compaction, which read the old block. With that block
damaged and its other replica down, the commit failed and dropped the writes: 32 of 40 runs of the set-up of `storage_range_repair_revives_blocks`.
An optional compaction is now skipped if its read fails, and 0 of 24 runs fail.
