# A mount that survived a crash also survived a restore of the cluster

**Found by** independent, model-run testing.

**Symptom.** A workstation's node crashed while the servers were restored from a backup, and joined with its old mount. Its descriptors read other files, and an `rm` in an old working directory deleted another shot's frames.

**Cause.** A restored cluster issues inode numbers again. A rejoin detects that from the previous incarnation's map and tick, which only the process had.

**Fix.** The mount carries a `HistoryPosition` through a restart and a crash: the epoch, its term and the tick. The first join of the next process checks it, and also the persisted map, which is all that 0.3.0 leaves.
If either is not in the cluster's history, the node ends the mount and executes itself again without it.

**What failed.** The persisted map alone lags by 1 s, its tick by an hour, and the runbook has operators delete it. With the exact tick added, a recent backup still passes, because its ticks catch up.
Exiting, as a rejoin does, would fail each `wutong node start` that follows a kill and a restore within `crash_timeout_seconds`.

The position was at first mirrored only with the lease's deadline. A crash just after a `mkdir` in a new epoch then left an earlier one, and the test failed once. Each reply with an inode now mirrors it first.

**Test.** `test_mount_ends_if_cluster_was_restored_meanwhile`.

**Cost.** One more read of the persisted map per restart. The mount also ends if the controllers have lost an epoch in which nothing was written, which a running process would survive.
