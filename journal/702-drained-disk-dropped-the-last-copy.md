# A disk that was drained while absent dropped the last valid copy

**Found by** an independent test of storage faults. One disk had corrupt pages. Its partner stayed away beyond the backfill delay, was drained, and returned. Those files were then lost.

**Cause.** The backfill stores placeholders, because an absent disk normally gets its groups back. One that was draining, or had no room, dropped them at once.

**Fix.** Such a disk stays among the group's absent disks, and so keeps its copy, until the group is healthy and no replica reports damage.
`RepairBlock` asks it for exactly the local version. A resync checkpoints its placeholders before it reports its end, so that the report lists them.

A second independent test found two gaps. An offline disk that lost its assignment by a drain or a lower replica count was no absent disk, and `drain --wait` returned before the blocks had been copied.
While a replica reports damage, each offline or draining disk that loses its assignment therefore becomes an absent disk. Its copy counts as a replica for `drain --wait` and `disk remove`.

**Cost.** The copy takes space, and its drain does not end, for as long as the group has a lost block.

**Tests.** `DamageTest.DiskThatWasDrainedWhileAbsentSuppliesTheLastValidCopy` and `DiskThatLostItsAssignmentWhileOfflineSuppliesTheLastValidCopy`.
In `tests/reproductions`: `load_drain_deletes_last_valid_copy.py` and `replicas_retired_node_takes_last_valid_copy.py`.
