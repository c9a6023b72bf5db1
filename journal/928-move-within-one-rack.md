# A move within a rack left a group writable without the other rack

**Found by** an independent test of racks.

**Symptom.** A replica was moving within one rack when the other rack stopped. `close` succeeded with both copies in the first rack.

**Cause.** Any two hosts counted as independent, so that a cluster of one rack stays writable.

**Fix.** They do not count if at most one of them is assigned, and the group has an assigned or absent disk in another failure domain.

**Cost.** Writes to such a group wait for another rack, as those to its neighbours do.

**Tests.** `WriteSetDomainTest.MoveWithinARackAcceptsNoWriteWhileTheOtherRackIsDown` in `cluster_test`, `tests/reproductions/disks/racks_drain_puts_both_replicas_in_one_rack.py`.
