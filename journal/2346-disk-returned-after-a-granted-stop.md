# A disk returned after its node's stop was granted

**Found by** the [campaign's concurrent commands](2340-large-farm-campaign.md), in 2 of about 4,000 seeds. Two granted stops made groups unavailable. Nothing was lost.

**Cause.** A node whose only disk had failed or was closed counted as having none, so its stop asked no controller and was not recorded. If the disk was opened again before the node had left, its replicas counted as staying, and the other replica's node could stop too.

**Fix.** A node asks the gate, and is recorded, if the map has any disk of it. Without a controller, its stop now waits 10 s, as that of any storage node does.

**Open.** A node that has never had a disk is still not recorded, so its first `disk add` must not run beside its own stop.

**Test.** `DepartureTest.DiskThatReturnsAfterGrantIsNoStayingReplica`.

**Cost.** The stop of a node without a working disk needs a controller, or waits 10 s.
