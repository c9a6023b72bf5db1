# On a full cluster, a snapshot's deletion deadlocked with a mapped writer

**Found by** an independent, model-run test of snapshots. Both hung for 10 minutes, and the stores were then dropped.

**Cause.** An overwrite was admitted into the headroom because it frees its old block, which a snapshot keeps. The writer filled the disks. The cleaner then asked for X, whose release waits for the writer's commit, which waited for the cleaner.

**Fix.** Each part has a test in `SnapshotCleanerTest` that fails without it.

| Part | Without it | Test |
| --- | --- | --- |
| The primary forwards a file's block to the holder of X. | The revocation drops the stores at once if the writer has already waited for 10 minutes. | `FreesSpaceForWriterThatHasWaitedBeyondTheTimeout` |
| A release that waits for space cleans its file. | A peer's `stat` starts the release, which admits no pin, so the deadlock remains. | `FreesSpaceForWriterThatIsReleasingItsLock` |
| A block has a timeout, and the driver scans again. | A writer that needs another snapshot's space blocks all deletions. | `CompletesBesideWriterThatNeedsTheSpaceOfAnotherSnapshot` |
| `write` gets no headroom for blocks that a snapshot keeps. | It takes the space that is promised to accepted data. | `OverwriteOnFullClusterNeedsSpaceUntilTheDeletion` |

**Rejected.** Refusing the write-back would bound the space, but drops stores that the program has made.

**Format.** The request's timeout and the response's `is_complete` are extensions. A node of the previous release ignores the first, waits as before, and serves a forwarded block.

**Cost.** A forwarded block takes one call, two reads and a log flush in place of a revocation; I did not time that. A skipped block repeats the scan. On a full cluster with a snapshot, an overwrite gives `ENOSPC` at 95% instead of 99%.

**What remains.** If a peer asks for the file and nobody frees space for 10 minutes, the stores are dropped and `msync` fails, as for any accepted data.
