# A log's replay waited for data that it only had to delete

**Found by** the independent test that checked histories. `fsync` had moved a file's data off a lost machine, and its writer crashed. The file hung although all its blocks were available.

**Cause.** The log had the tombstones of the old data, whose group was now unavailable, and the locks stay until the replay has ended.

**Fix.** The replay omits tombstones of file data. The recoverer commits those discards to its own log, with the unclaimed ranges.

**Why it is safe.** The replayed inodes no longer refer to those numbers, and no number is used twice, so the later version deletes nothing else. A later recoverer reads the same records, and
finds the same discards. This does not hold for other blocks, which a peer may change once the locks are released.

**Cost.** None.

**Tests.** `WriteAheadLogTest.RecoveryDoesNotWaitForDiscardsOfFileData`, `tests/reproductions/writes/history_replay_blocks_flushed_files.py`.
