# A resync filled its disk before it deleted stale blocks

**Found by** the independent test of the storage layer. A returning disk stayed at 99% and incomplete, while the others were at 77%.

**Cause.** A resync prunes and copies in ascending order, and `kNoSpace` ended each attempt before the ranges with the stale blocks.

**Fix.** After `kNoSpace` the attempt copies no more blocks, but applies the deletions of the whole group. The next attempt has that space.

**Cost.** On a disk that is really too small, each attempt lists the whole difference.

**Test.** `tests/reproductions/disks/storage_resync_stuck_on_stale_blocks.py`.
