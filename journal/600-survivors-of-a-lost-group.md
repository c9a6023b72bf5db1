# Files from an incomplete replica kept their paths

**Found by.** An independent test of the known issues.

**Symptom.** After `accept-loss`, closed files read as zeros or had older contents, and the command printed "clean".

**Cause.** A lost group restarts from incomplete replicas. An old inode is consistent, so no finding named it.

**Fix.** A block's number shows whether it predates its group's loss. After the repairs, each file with such an inode or map range moves to
`/lost+found`. Deleting it would be wrong: when the second disk dies during a repair, the target has most inodes, all current. The inode records the
move, so an interrupted command continues, and a later one leaves a file that the operator has moved back. The command no longer prints "clean" in a
cluster that has had a loss.

**Cost.** One appended field in the inode, and up to three more scans in each of the command's two phases. Until the move, [reads fail](692-old-contents-during-accept-loss.md).

**Test.** `RollbackTest.FileFromAStaleReplicaMovesToLostAndFoundOnce`, `tests/reproductions/disks/known_k10_accept_loss_keeps_old_contents.py`.
