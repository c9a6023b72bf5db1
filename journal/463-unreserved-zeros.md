# Sparse writes took space that nobody had reserved

**Found by.** An independent test of the data path.

**Symptom.** With 122 MiB free, `close` failed with `ENOSPC` after 256 writes of one byte.

**Cause.** The rewrite of a window with over 288 runs stored zeros in all its holes: 1 MiB for a write that had reserved 4 KiB.

**Fix.** A rewrite fills the smallest holes, up to 4 KiB for each new run. That always suffices, because the smallest of 384 holes in 1 MiB has under
2.7 KiB.

**Cost.** Such a window stays near the limit, so more of its commits rewrite it.

**Tests.** `tests/reproductions/space/data_sparse_writes_take_reserved_space.py`, `SparseFileTest.RewriteStoresNoMoreZerosThanItsWritesReserved`.
