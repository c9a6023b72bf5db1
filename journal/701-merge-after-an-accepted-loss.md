# A merge revived a group whose loss had been accepted

**Found by** an independent test of the runbooks. A lost node returned within 20 s of `accept-loss`, and the cluster lost power before its resync. Old directory entries returned, with health `ok`.

**Cause.** The reset group had the floor 0 until the next periodic update, so the merge took every block of the returned disk.

**Fix.** The merge that follows a reset raises the floor to the horizon before it reports its end.

**Why it is safe.** A floor says that the disk has the final state of all lower versions. No node can still send such a version, and the operator has given up those that the disk lacks.

**What remains.** The horizon trails the last writes by about 2 s, and a log that waits for the lost group holds it there. The same sequence of faults can still revive the blocks of those seconds. `fsck` reports any that are inconsistent.

**Cost.** One journal write for each lost group.

**Test.** `MergeTest.DiskThatReturnsAfterAnAcceptedLossRevivesNoBlock`.
