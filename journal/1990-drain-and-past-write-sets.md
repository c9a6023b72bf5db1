# A drain during a maintenance left closed files with one copy

**Found by** independent, model-run testing of the operator's commands, in 4 of 4 runs.

**Symptom.** Node M was off in maintenance, and new files went to X and the substitute S. S was drained, showed no replicas within a second, and was removed. After X's disk failed, 16 of 96 closed files were lost.

**Cause.** The writes of a past write set are only on its members, and a new substitute copies only recent writes. Placement looked only at assigned disks, and the status and
`CheckDiskIsExpendable` only at the present write set.

**Fix.** `edits/past_copies.cc` counts the failure domains of each past write set. If a drain, failure, removal or long absence leaves fewer than `replica_count`, the group replaces
its absent disk at once. That disk gets the group back when it returns. A draining disk counts such a copy as a replica, and `disk remove` refuses it.

| Other path that drops a replica | Result |
| --- | --- |
| A substitute fails, is removed, or stays off for the backfill delay | Had the same gap, for up to 96 hours. Fixed. |
| The same during an ordinary absence | Had the gap until the backfill delay ended. Fixed. |
| `disk remove` or a drain on a node in maintenance | Its disk showed no replicas, and was accepted. Fixed. |
| A full substitute is replaced | It stays a past member and keeps its copy. A later drain of it had the gap. Fixed. |
| A drain of the complete replica | Safe, but it waited for the end of the maintenance, as a later independent test found. It now replaces the absent disk too. |
| `MayDropGroup`, `disk add`, rebalancing | They wait until the past write sets are cleared, or the group is settled. |
| `node remove` of a node that is down | Still accepted while each group has a primary, because a dead machine must be removable. The repair starts at once. |

A set that never had `replica_count` members starts no repair. With three replicas, the set that a substitute's copy of recent writes leaves is often such a one, so every maintenance would otherwise backfill.

**Rejected.** Keeping the draining substitute in the write set until the maintenance ends. It needs no copy, but the drain would take days, and a failure would stay uncovered.

**Cost.** Each affected group is copied whole during the maintenance, and moves back afterwards. Each tick reads the past write sets of the degraded groups once more. No format changes.

**Test.** `PastCopyTest` in `cluster_test`, with two and three replicas. `MaintenanceAloneStartsNoRepair` is its control.
