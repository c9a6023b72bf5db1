# The deletion of a snapshot never ended

**Found by** seed 8 of `SnapshotCampaignTest.FixedSeedsKeepPromises`, after an unrelated change had shifted its timing. Without that change, one of 1,000 seeds with `--snapshots` failed so.

**Symptom.** One node made a directory of over 64 files, and removed some after a snapshot. The snapshot's deletion then freed no space, until another node used that directory.

**Cause.** Before it cleans a bucket, the bucket's primary has the directory's lock master settle its time, and repeats that call after an error. A master that holds X itself answered with an error,
which tells the sender of a time *query* to lock the directory. The cleaner requests no lock, so nothing took that X away. In a small cluster, a directory's creator is its master.

**Fix.** Such a master answers that the time is settled, as the cleaner already assumed of its own X. A master of 0.3.0 keeps the bug.

**Cost.** None.

**Test.** `SnapshotCleanerTest.CleansDirectoryThatItsMasterHoldsExclusively`.

**Wrong guess.** A deadlock in the new early request for a bucket was suspected first.
