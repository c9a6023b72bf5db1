# A changing map delayed each `ENOSPC` by 60 s

**Found by** seed 307200422 ([1846](1846-failing-seeds-that-are-safe-stops.md)), which no longer reaches the case.

**Why the map kept changing.** 92 other seeds of that fault had up to 5.6 epochs a second. In the two that were traced, the planner kept moving small groups to make room for repairs, while the `chmod` calls kept filling the same disks. Each move takes several epochs.

**Cause.** A survey was repeated after any new epoch.

**Fix.** It is repeated only if a disk has come online, or an incarnation has ended or awaits its recovery. Entry 1846 feared a false `ENOSPC` just before a substitute is replaced, but a survey without a new epoch always gave that too.

**What remains.** A survey waits 5 s for a checkpoint whose home writes a full disk refuses, and counts that as a pending free. Before the fix, the longest `chmod` of those seeds took 15.7 s. The planner still moves the same groups back and forth; that costs copies, and no call waits for it.

**Test.** `FullClusterTest.UnrelatedMapChangesDoNotDelayTheError`: 60 s before, and under 10 s after.
