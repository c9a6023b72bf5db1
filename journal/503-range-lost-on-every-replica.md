# A range that every replica had lost stopped `fsck`

**Found by** the independent test of the known limits. With one index leaf damaged on both replicas, `fsck` ended with an error and named no path, and `status` showed nothing.

**Cause.** A scan failed anywhere in a damaged range, and no heartbeat reported one.

**Fix.** `fsck` lists such a part of a replica as a resync does. It reports the range as `unreadable_block`, checks the later blocks in it, and continues, so the dangling entries name the paths.
`status` shows `DISK_DAMAGED`. If two replicas have lost overlapping ranges, each now keeps only the intersection; before, reads of the rest waited for good on the damaged primary.

**Still open.** `accept-loss` refuses at that finding, and changes nothing. A tombstone for the range would also delete the blocks that are written to it meanwhile.
Unmarking it would make the group's allocation counters or a log's records read as absent if the leaf held them, so numbers could be used twice.
Both need a new operator change of the map.

**Cost.** Extensions of `DiskStatus` and `DiskSummary`.

**Tests.** `DamageTest.ComparisonContinuesAfterALeafThatEveryReplicaHasLost` and `OverlappingLostRangesCostOnlyTheirIntersection`.
`tests/reproductions/known_k11_damaged_index_stops_repair.py` still fails.
