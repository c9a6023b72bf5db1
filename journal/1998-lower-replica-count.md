# `set-replica-count 2` deleted the last valid copy

**Found by** independent, model-run testing of a known case, in 3 of 3 runs.

**Symptom.** Two of three copies had a flipped bit that nothing had read. After the command, 6 of 18 frames gave `EIO`, with health `ok`.

**Cause.** A move reads and repairs its source, but a lower count dropped a copy without reading any.

**Fix.** While a group has more assigned disks than replicas, each complete replica scrubs it, and repairs it from the others. The disk's status lists the groups that it has verified, and the controller
unassigns the surplus disk once a remaining one has. A disk begins with its home groups, so most groups are read once. An earlier release reports no list and is not awaited, so no feature level is needed.

Verifying at the drop, by the leaving disk, was rejected: by then the past write sets are cleared, and a repair would no longer ask that disk.

**Not covered.** A returning disk copies only the changes, and then displaces its replacement. A block with unread damage on both remaining disks is lost then too.

**Cost.** The space is freed after a background read of all data, instead of within seconds.

**Test.** `DamageTest.LowerReplicaCountKeepsTheLastValidCopyOfUnreadBlocks`.
