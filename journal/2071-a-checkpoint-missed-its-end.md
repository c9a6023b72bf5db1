# A snapshot's deletion waited forever for a finished checkpoint

**Found by** seed 7200490 with snapshots, one of 20,000 fresh ones.

**Cause.** The cleaner first has every node write a checkpoint, and waits until its log is trimmed. A move of the log cancels a trim that is in progress, and counts it as done, because it copies only the later records.
It notified nobody. The node was idle afterwards, so nothing else ended that wait. A snapshot's creation uses the same barrier.

**Fix.** A move notifies the waiters. That costs nothing.

**Wrong guesses.** The driver's retry interval of a minute, and then a replica that refuses a late write. A second checkpoint of that node, which ended at once, showed that the condition already held.

**Test.** `SnapshotCampaignTest.DeletionCompletesIfLogMovesDuringItsTrim` fails without it. It depends on that seed's timing.
