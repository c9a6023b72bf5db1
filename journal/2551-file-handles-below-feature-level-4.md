# File handles opened other files after a restore from below feature level 4

**Found by** [entry 2220](2220-generation-of-file-handles.md), as what its fix left.

**Cause.** A restored cluster merges its groups before every node has joined, and so before the feature level rises. Such a merge stored no generation, and the mounts had 0, as before the restore.

**Fix.** Release 0.3.0 already counts merges. If group 0 has been merged and has no stored generation, a new mount derives one from the controller's term. The raise to level 4 stores that value, so that failovers no longer change it.

**Cost.** Release 0.3.0 cannot continue such a mount, so `wutong node restart` into it is refused, and that node needs a stop and a start. This concerns only a mount that was made
during an upgrade, in a cluster that has had a merge of group 0. A mount of 0.3.0 itself still has generation 0.

**Test.** `RestoredSnapshotTest.EachStartFromBackupOfEarlierLevel*`. No test covers the refusal.
