# `fsync` waited for a group that it did not need

**Found by** an independent test under faults. With one node dead and another paused, `fsync` on healthy nodes stalled for up to 23 s, against 3.4 s in release 0.2.0.

**Cause.** In a degraded cluster, `fsync` [asks the inode's lock master](473-fsync-on-a-peer.md) which peers have the file open. With both replicas of that group away, there is no master.
The caller had the lock, and needed only its log.

**Fix.** While the group accepts no write, `fsync` asks every live node to flush the file. While a new master awaits the reports of at most eight nodes, it asks those too. Both sets include every node that the master would name.

**Cost.** In the first case, one call to each node per `fsync`.

**Test.** `UnavailableInodeTest.SyncNeedsOnlyTheLog`.
