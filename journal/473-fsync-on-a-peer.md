# A peer's `fsync` left one replica

**Found by.** An independent test of the data path.

**Symptom.** After the loss of a machine, `fsync` on another node than the writer's returned with the data on one disk.

**Cause.** Only the writer knows its unflushed blocks, and it does not check them when it gives up the lock. Doing so would make a `stat` wait for a
rewrite, and would miss a loss after the release.

**Fix.** While any group is degraded, `fsync` has each node that has the file open flush it.

**Cost.** A new method, at feature level 2. In a degraded cluster, `fsync` needs a query of the lock master and waits for those nodes.

**Tests.** `LostReplicaTest`, `tests/reproductions/writes/data_rename_returns_with_one_replica.py` with `--peer-fsync`, and `files_peer_fsync_returns_with_one_replica.py`.
