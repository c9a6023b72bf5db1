# Calls ignored the kernel's dirty pages

**Found by** independent tests of the data path and of the known limits. `cp` of a mapped file copied zeros, TDB lost half of its commits
on two nodes, and a write-back replaced the time that `futimens` had set.

**Cause.** `SEEK_DATA`, an unlock and a change of the time were answered without the stores that only the kernel had.

**Fix.** Each first calls `WriteBackMappedStores`. A file that may have such stores reports at least one block.

**Cost.** A mapping faults its pages in again after each of these calls. The files that SQLite and LMDB use as shared memory are exempt at an unlock.

**Tests.** `data_seek_data_skips_mapped_stores.py`, `known_k6_tdb_loses_commits.py` and `data_write_back_overrides_futimens.py` in
`tests/reproductions`.
