# The release of a directory waited for an unavailable stripe

**Found by** reading, for [entry 2013](2013-stalls-stay-with-their-calls.md), which had accepted it. It is the likely case on a busy farm: each writer of a shared directory has buckets that are not home.

**Cause.** Before a node gives up IX or X, `PublishRanges` stages its changed buckets and waits until each new master serves. If a stripe's group had failed since the change, neither ended.
Each request for that lock then waited, and so did the requests behind it and the node's own next change.

**Fix.** A group without a master needs no staging. Its next master serves nothing until this node has written its durable blocks home and has reported, or its log has been replayed.
No table is handed over across an epoch without a primary, because that changes `primary_epoch` too. So the release only commits those changes.

A former master with an old map could still answer a peer, which is why `staging_waits_for_master` exists. But each renewal of a lease comes with the current map, and a master answers only under its lease.
So a group counts as having no master once this node has seen it without a primary for `kFenceDelay`, 3.15 s. For the same reason the wait for a new master, which may be waiting for an unavailable log, now ends after that time.

**Test.** `StalledCallTest.ReleaseDoesNotWaitForBucketThatIsNotHome`: a peer gets X during the outage, its read of the name stalls, and then returns the file, also if the writer has crashed meanwhile. It fails without the rule `stall_holds_no_pin`.
The campaign passed 1,400 further seeds, half of them of a degraded cluster. No test aims at the 3.15 s, or at the timeout of the wait for a new master: those are reasoned from the code.

**Cost.** No message or format changes. Such a release ends up to 4.3 s after the map has shown the failure.
