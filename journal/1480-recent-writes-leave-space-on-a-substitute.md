# A full substitute keeps its tombstones, and its copy of recent writes stops at 98%

**Problem.** A full substitute dropped its tombstones of file data, so a merge revived deleted blocks. [Keeping them](1345-full-substitute-keeps-data-tombstones.md)
made `leads_deletion_fails_substitute_disk` time out, and was [reverted](1380-full-substitute-drops-data-tombstones-again.md).

**Cause of the timeout.** Entry 1380 suspected resyncs. The substitute's counters, printed every 3 s during the deletion, show otherwise: `resync_copied_bytes_total` stayed constant, and
`resync_recent_bytes_total` rose by 1 MiB whenever the compactor had freed that much. The copy of recent writes could fill the disk to 100% with file data. Discards are paced from 99% on,
and no compaction frees file data. The drop of tombstones only hid that in most runs.

Seconds for the deletion, on 4 cores of a shared machine, two runs at a time, alternating:

| Variant | Runs |
| --- | --- |
| Before | 10.6 (alone), 17, 20, 46, and over 100 with 2 groups on the small disk. It stayed at 99.9% throughout. |
| Keep the tombstones | 14 (alone), 13, 18, 20, 38 |
| **Keep them, and stop the copy's file data at 98%, as a repair's** | 7.4, 8.1, 9.9, and 20 with 2 groups |

**Not built.** Freeing orphans after a merge needs a scan of the whole file system, and is unnecessary now. A better `remaining_bytes` for `MayUseReserve` would
subtract the local size of the group from the source's. Those differ by the fragmentation of the indexes, so it could refuse a resync that fits, and no resync was the cause.

**Cost.** A substitute between 98% and 100% does not finish its copy until deletions make room. If the remaining replica is lost before that, the merge waits for an operator, as it did at 100%.

**Tests.** `FullSubstituteTest` in `block_test`.
