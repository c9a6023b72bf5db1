# A snapshot's deletion still advanced a quiet directory's times

**Found by** a reproduction on an overloaded machine, in 2 of 27 runs. A loop over seeds and latencies then showed it in 10 of 120 simulated deletions. The earlier tests had one seed.

The cleaner takes X, which stores the present if the directory is unsettled. Three things unsettled it.

| Cause | Fix | Test in `SnapshotCleanerTest` |
| --- | --- | --- |
| The master's own cleaner was giving up X. Its client no longer had X, but its table did, so it took itself for a writer and started estimates. | X that only the master's table shows is no writer, unless its client keeps IX. | `KeepsTimesOfDirectoryThatSeveralNodesClean` |
| A node had X from an earlier change, so its cleaner skipped the settling. Another cleaner's request reduced that X to SIX before it was used. This failed 3 of 40 seeds. | Such a node gives up IX at once. | `KeepsTimesOfDirectoryWhoseIdleHolderCleansIt` |
| The last change was under 0.1 s old, so the cleaner took IX as beside a writer. | It waits 0.1 s and asks once more. | `KeepsModificationTimeThatPrecedesChangeTime`, which no longer waits 200 ms |

Each test fails if its fix alone is reverted. With all three, none of 120 and 80 runs of the two loops fails.

**Wrong guess.** [Entry 2072](2072-proof-of-the-release.md) suspected the estimate of a `stat`. The bug needs no `stat`.

**Not chosen.** The master could refuse requests while its X is in transit. Its own path walks would then wait for a release that stalls.

**Cost.** 0.1 s for each page of 64 blocks that has a busy striped directory.
