# The feature level ignores absent nodes

**Problem.** The level was the minimum over all nodes, running or not. A farm always has a machine that is switched off, so an upgraded
cluster stayed at level 1: a peer's `fsync` returned with one replica (2 of 3 runs), and a crash left 50 MiB of an append of 128 MiB (2 of 2).

| Option | Result |
| --- | --- |
| Test the receiver's level for each call | Right for a method that stores nothing, and now used for `FlushFileRequest`. A stored structure can be read by any node later. |
| Ignore every node that is down | The level would rise while the last node restarts for its upgrade, and any old node that reboots would be refused. |
| Ignore a node after `backfill_delay_seconds` | A refused controller stops its etcd member, and a refused disk can be the only one of a past write set. |
| The same, except controllers, and nodes whose disks are in a past write set or in a degraded group | Chosen. It needs no new field, so the released controllers and nodes refuse the old node with their existing check. |
| Report `degraded` during an upgrade | `wutong node wait` would never return between two nodes of the runbook. `UPGRADE_INCOMPLETE` names the effect instead. |

**Cost.** One pass over the groups per epoch, only while an absent old node is all that holds the level back.
An old node that was merely cut off for that long exits when it reconnects; its programs get errors for writes that were not yet confirmed.
