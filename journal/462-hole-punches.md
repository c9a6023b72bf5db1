# Hole punches aborted the node

**Found by.** An independent test of the data path.

**Symptom.** About 52,000 small holes in 64 MiB of one file failed the assertion on the size of a block.

**Cause.** A punch inside an extent splits it, and only commits enforced the limit of 384 extents per window.

**Fix.** A punch that would exceed the limit first rewrites its window. A punch or a commit also rewrites each oversized window that an earlier
release left in its map pages.

**Cost.** One in 384 such punches rewrites 1 MiB, and fails with `ENOSPC` on a full cluster.

**Tests.** `tests/reproductions/writes/data_hole_punches_abort_node.py`, `SparseFileTest.PunchesKeepTheExtentLimit`.
