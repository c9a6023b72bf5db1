# Which limits of storage and control have a fix

**Problem.** Five rows were listed as limits of the fault model for their cost alone, or without a check. A model that wrote none of their reasons checked them.

| Row | Attempt | Verdict |
| --- | --- | --- |
| An epoch that no disk has saved | [Built, and kept](2552-write-of-an-epoch-that-no-disk-had-saved.md) | No limit. A save that fails on a full disk is an open bug. |
| A rolled-back controller serves old data | Built, and reverted; see below | Open bug |
| A damaged record or checkpoint on one replica | Only the second round was built; see below | Open bug |
| Both replicas are restored by about 6 s | The same | Open bug |
| A token replaces a node | Not built | Open bug. A token for one name does not suffice: any joined node can run `node remove`, and a controller can issue that token. Tokens need roles, and the operator's commands an authorization. |
| The shared key of 0.1 claims a node | None | Limit. The node has no other secret. |
| A node that was off trusts a removed key | None | Limit. The old reason was incomplete: the node could first ask a majority of its controllers. But after a takeover only one answers, which equals a removed controller beside two silent ones. |

## A witness for a new storage node

[Entry 1460](1460-rests-of-restores.md) left one option untried. Commit ef0631ed gives a new storage node no replica until two storage nodes, or all controllers, have installed its epoch.
That applies only if some controllers have disks and others have none.

It passed `RestoredControllerHidesNoWriteWithNewStorageNode`, which now is an expected failure. It failed a more common case: two servers and a diskless controller, of which one server dies and is replaced under a new name.
The replacement gets no replica, so no group is writable, so the dead node's log is not recovered, and `node remove` refuses that node. A fix needs a way for an operator to declare the absent controller dead.

## A second round for each commit

Both rows need a durable record that a write was acknowledged, and that can only follow the write. The prototype wrote one small block to the log's group after each record, and waited for it.

| In the simulation | Today | With the second round |
| --- | --- | --- |
| Round trips of a publish through a temporary name, 16 nodes | At most 3 | 5 |
| The same under its final name | At most 2 | 3 |
| Flushes for each publish, 64 nodes | 6.74 | 13.01 |
| Remote calls for each publish, 64 nodes | 7.79 | 10.76 |

That is the cost of both fixes. I did not build the part that reads the mark, in the merge and the recovery. For the restore, the mark must be on a third node, and can only turn the silent loss into a stall: both copies of the data are gone.
For the damaged record, it would only spare an operator's command; nothing is lost today.

## Open bugs that I examined and left

| Row | Why |
| --- | --- |
| A log whose replicas are both restored to before its last checkpoint | [Entry 960](960-missing-last-checkpoint.md) is right: the refusal proves that acknowledged writes are gone. An automatic recovery would hide that loss. |
| A disk from after the backup | It equals the one current disk beside old copies, where the cluster must not serve the backup. |
| A restored data disk beside a current system disk | Ignoring that node's map would discard the evidence of a rollback, and the node would not offer its data disk's map in its place. |
| System disks from before a takeover or a new key | Not attempted. If every controller of the latest map answers and none has its store, a takeover could be automatic. |

## Seeds

297200616, 307200422 and 407201283 run in `FaultCampaignTest.SeedsOfFormerFailuresKeepPromises`. A seed's execution changes with each change of timing, so the aimed tests count for more:
`RemovedDiskTest`, `FullClusterTest.UnrelatedMapChangesDoNotDelayTheError` and `UnreadableLogTest`.
