# `rename` and `wutong rm` removed the regions of a peer's Berkeley DB environment

**Found by** a reading of [the earlier fix](1021-berkeley-db-recovery.md), which covered only `unlink`.

**Symptom.** While a peer had `__db.001` open, a `rename` of it succeeded, and the batch of `wutong rm` removed it. The next program then creates new regions, which exclude no peer.

**Fix.** A `rename` whose source or target is a `__db.NNN` takes the same locks as an `unlink`, in each such directory, in the order of their inode numbers.
A batch skips those names. Its count is then too low, so `wutong rm` unlinks them singly, and reports `ENOLCK`.

**Cost.** Two comparisons of names for each `rename`, and one for each name of a batch.

**What remains.** A `rename` onto an absent `__db.001` takes no lock, so it can replace a region that a peer creates during the call.
Programs other than SQLite, LMDB and Berkeley DB are not recognized, because the kernel reports no `mmap`.

**Test.** `test_regions_that_a_peer_uses_survive_batch_and_rename`.
