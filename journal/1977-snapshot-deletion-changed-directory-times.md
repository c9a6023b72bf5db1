# The deletion of a snapshot set a quiet directory's times to the present

**Found by** an independent, model-run test of snapshots. `wutong rm --older-than` then kept the directory.

**Cause.** The cleaner took IX for a bucket, or kept it from X. While a node has IX, peers estimate the directory's time, and the master stores the estimate.

**Fix.** The cleaner first has the master settle the directory. It then takes X, and gives up IX with it. Only if a writer is active does it take IX, because the time is then the present anyway.

| Other option | Why not |
| --- | --- |
| IS, and X on the bucket | A holder of S caches buckets without their locks, and would later write the old history back. |
| X without the settling | X stores the present for an unsettled directory: `KeepsTimesOfDirectoryWithIdleWriters` fails. |
| Always X | Each page of the scan would revoke all writers of a busy directory. |

**Cost.** One call to the master for each striped directory in a page of 64 blocks. A quiet directory's readers lose their locks once for each such page.

**Wrong guess.** My first test read the time 15 s after the deletion, and passed without the fix: the time changes only if a node asks while the cleaner has IX. It now polls.

**Tests.** `SnapshotCleanerTest.KeepsTimesOfListedDirectory`, and the one above.
