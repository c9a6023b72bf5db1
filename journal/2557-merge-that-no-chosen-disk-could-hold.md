# A merge alternated between two disks that could not hold its group

**Found by** seed 200900049, one of 150 fresh ones: on full disks, a group stayed unavailable after 60 declined merges.

**Cause.** After the usual target had declined, the controller chose the disk with the most free space. That ignored what a disk already has of the group, and so need not copy.

**Fix.** It adds those bytes. The seed then passes.

**Cost.** None. A group that fits on no disk still waits for a new one.

**Test.** `WriteSetTest.DeclinedMergeGoesToDiskWithMostRoomForGroup`.
