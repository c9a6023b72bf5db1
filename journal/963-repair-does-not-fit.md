# A repair does not fit on disks that are 93% full

**Found by** seed 42 of `StorageCampaignTest`.

**Symptom.** After the loss of a node, two groups keep one complete copy until a disk is added. `status` shows `SPACE_MISSING`, and no file is lost.

**Cause.** A group moves only as a whole. A later trace, with six such groups of 1.5 MB in all, found every disk at 98% except the two of one node, which have 3.5 MB left each.
That node has the only copy of those groups, so another group would have to move to it. It already has a copy of every group but one, which has 9.6 MB. An exchange would need that much temporary space.

**Fix.** None. No order of moves helps, so it needs groups that can be split.

**Test.** `StorageCampaignTest.RepairFitsOnUnequalDisksBelowTheLimit` in `sim_test`, an expected failure.
