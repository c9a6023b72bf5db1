# A read of etcd could wait 10 s for a paused member

**Found by** a review of the etcd client, after stalls of all nodes in fault campaigns.

**Symptom.** A controller could wait 10 s in one read, during which no lease was renewed.

**Cause.** A read that has failed is repeated with a long timeout, in case its response is large. It went to the first member in the client's order, which was meant to be the
one that had just shown a quorum. Failed calls of other threads change that order.

**Fix.** The repetition, and the list of members, go to the member that has shown the quorum.

**Cost.** None.

**Tests.** `EtcdSupervisorTest.RepeatedReadDoesNotWaitForPausedMember`.
