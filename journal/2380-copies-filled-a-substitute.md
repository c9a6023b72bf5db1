# Copies filled a substitute, which paced deletions

**Found by** a CI run; see [entry 2056](2056-deletion-beside-a-full-substitute.md).

**Cause.** Discards are paced from 99% of a substitute on, and no compaction frees what a copy has written. Two kinds of copy passed the stop at 98%. Both were forced in the simulation, on a disk of 64 MiB:

| Copy | Before | After |
| --- | --- | --- |
| Recent writes of 5,000 B each | 100.4% | Under 99% |
| A move that was planned before the disk became a substitute, and that fits in the reserve | Over 99% | Under 99% |

Which of them the CI run met is not known. It had two moves in progress, and ended at 100.5%.

**Fix.** `AdmitCopiedBlocks` has all the rules for the space of a copy. On a disk that is a substitute, a copy of recent writes and a new replica stop at 98%, whatever the size of their blocks.

| Option | Outcome |
| --- | --- |
| Stop every small block at 98% | A substitute that writers have filled would never copy its few recent inodes, and a later merge would need an operator. Not built. |
| One allowance for the disk | One large group would use it up. Not built. |
| **An allowance of 0.5% / 32 of the capacity for each group** | Chosen |
| Keep every resync out of the reserve | Two full disks that are each other's substitutes would never become healthy. A returning replica may still use it. |
| Keep every new replica out of the reserve | A repair that ends just beyond 98% would leave one copy, although no deletion is paced. The rule applies only on a substitute. |

**Cost.** A repair onto a substitute that would end between 98% and 101% waits for deletions, as one that the planner knows to be that large does.

**What remains.** A returning replica that cannot finish still takes up to 3/8 of the reserve. That paces deletions only if a second node is down.

**Tests.** `FullSubstituteTest.CopyOfSmall*` and `MoveThatIsInProgress*`. `leads_deletion_fails_substitute_disk` has no expected outcome any more.
