# A disk that returned after `node remove` erased the last valid copies

**Found by** an independent test with recorded load.

**Symptom.** One disk had corrupt pages, and the node with the other copies was down and then removed. When it was brought back, 6 of 64 files stayed unreadable for good.

**Cause.** The removal took the disk out of each group's absent disks. On its return the groups counted as healthy, with their placeholders, so it dropped them.

**Fix.** A disk that the map does not know becomes an absent disk of each group that it stores, if that group is degraded or has a damaged replica. It then keeps and supplies its copy
as if it had not been removed. A copy whose loss was accepted is excluded. The disk joins no past write set, so no merge trusts it.

**Rejected.** `node remove` could refuse such a node. But that command is how an operator gives up a destroyed disk, so that `accept-loss` can discard its blocks.

**Cost.** Such a disk can take over a running repair, as any returning disk can.

**Tests.** `DamageTest.DiskThatReturnsAfterItsRemovalSuppliesTheLastValidCopy`, `tests/reproductions/disks/record_returning_disk_drops_last_valid_copy.py`.
