# A snapshot's deletion must outlive the cluster map

**Problem.** Two wrong answers were known from reading the code. Both are now tests in `SnapshotTest`, which failed before these changes.

## A restored map lists a deleted snapshot

`MapFromBeforeADeletion*` puts the old map back into etcd, the system disks and the data disks, and keeps the blocks. The snapshot was ready, and even its root gave `ENOENT`.

| Option | Verdict |
| --- | --- |
| The reader notices a missing pre-image | It cannot: a cleaned block equals one that was created later, or is absent. |
| Mark all snapshots as damaged when the controller finds a later tick on a disk | That follows almost every rollback of etcd, also when no epoch is lost, so it would discard good snapshots. |
| An anchor block for each snapshot, discarded before the cleaning | It needs an allocation, a field in the map, a reference for `fsck`, and a rule for a crash between the first two. |
| One block with the generations that still exist | Chosen. It has at most 256 numbers, and two drivers can merge their versions. |

Each incarnation reads the block once, because a restore ends all incarnations. A cluster without a deletion never stores it.
The cost is that a deletion, and an incarnation's first `list`, wait while group 0 is unavailable, as does every path from the root.
The deleting phase got a task of its own, because a stall there would otherwise have kept another snapshot in the phase that holds all writers.

## A late duplicate creates a deleted snapshot again

The link to the controller may deliver a request several times, and late. `LateDuplicateOfARequest*` also showed that a duplicate undid a later change of the schedule.
A list of recently deleted ids would only make that rarer, and not cover the schedule. The map now has each incarnation's last applied sequence number, as for its log and its disks.
A node sends these requests one at a time, so that none is overtaken.
