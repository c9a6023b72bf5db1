# A test of a merge raced with the substitute's copy

**Found by** a CI run, after a change had shifted the simulation's random sequence. `ResyncTest.OldReplicaAndSubstituteMergeAfterLossOfOnlyCompleteReplica` never ended.

**Cause.** It killed the second replica two writes after the first one's fence. The substitute had not yet copied the recent writes, so nothing proved the returning disk current, and the group waited, as [promised](../docs/promises.md#assumptions).

That copy was still pending for 6 of 30 seeds at d61a2950, and for 14 of 30 now. In each, it ended within the next 10 ms. So the test's one seed had been lucky.

**Fix.** The test waits for the copy, as others do. Its faults and assertions are unchanged.
