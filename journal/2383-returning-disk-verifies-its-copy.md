# A returning disk displaced the last valid copy

**Found by** reading, in [entry 1998](1998-lower-replica-count.md).

**Cause.** A returning disk copies only the changes, so no block is read. Its replacement then left and dropped its copy, although a block could be damaged on both remaining disks.

**Fix.** A disk that has an earlier copy of a group scrubs it before its resync, for as long as the group is healthy without it. That also covers a move to a disk that has not dropped the group yet.
It needs no message, and a group that lacks a replica is resynced at once.

Keeping the replacement assigned until a replica reports a verification, as for a lower count, would need the planner to tell the two cases apart. It was not built.

**A wrong guess.** The first version waited for the repair of each placeholder too, and so never ended beside a slow disk (`DisplacedDiskKeepsLastValidCopyUntil*`). A placeholder is reported, which already keeps the other copies.

**Cost.** After an absence beyond the backfill delay, a disk reads its groups in the background before it serves them again. Health is `ok` meanwhile.

**Test.** `DamageTest.ReturningDiskRepairsUnreadDamage*`.
