# A range that every replica had lost stopped `fsck`

**Found by** the independent test of the known limits. With one index leaf damaged on both replicas, `fsck` ended with an error and named no path, and `status` showed nothing.

**Cause.** A scan failed anywhere in a damaged range, and no heartbeat reported one.

**Fix.** `fsck` lists such a part of a replica as a resync does. It reports the range as `unreadable_block`, checks the later blocks in it, and continues, so the dangling entries name the paths.
`status` shows `DISK_DAMAGED`. If two replicas have lost overlapping ranges, each now keeps only the intersection; before, reads of the rest waited for good on the damaged primary.

`accept-loss` has a replica write a tombstone for the range, with the first version after the lost ones, and unmark it. The other replicas repair the range from that one.
Every node then rejoins, which drops cached copies, and the usual repairs follow. If the range has the group's allocation counters, the map first moves the group to unused numbers.

**Why it is safe.** The tombstone hides no block that was written after the damage. A replica discards a range only while the group is healthy, has no absent disk, and every replica has lost
at least the same numbers and versions. The horizon must have passed those versions, so no log needs a record among them. A log's checkpoint can be older, so the command
refuses a range that may hold one, and names the log to give up.

**Cost.** Extensions of `DiskStatus`, `DiskSummary`, `GroupRecord` and `Finding`, and a method and a map change at feature level 2. Lost counters cost the group half of its remaining numbers.

**Tests.** `DamageTest.ComparisonContinuesAfterALeafThatEveryReplicaHasLost`, `OverlappingLostRangesCostOnlyTheirIntersection`, `LostRangeTest`,
`tests/reproductions/disks/known_k11_damaged_index_stops_repair.py`.
