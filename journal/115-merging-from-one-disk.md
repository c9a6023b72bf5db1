# When may a merge rely on one disk?

**Problem.** Journal 080 left a window. A disk that is restored to a state from the last 2.5 s before
its crash has a write counter that is not below the stored one. If the other replica stayed away for
30 s, the merge used that disk alone, and acknowledged writes were lost.
`ResyncRulesTest.MergeDoesNotRelyOnOneDiskAfterItsCrash` reads the old value without the new rule.

After a simultaneous crash of both replicas, no live node knows whether the last writes existed. So
the only safe default is to wait. The question was how many other cases can avoid that wait.

| Option | Why not, or what it proves |
| --- | --- |
| Always wait for two members | A crash of one node while another is down would need an operator. |
| Writers report the counters in their acknowledgements | The crashed node is the main writer of its own groups, and its reports die with it. |
| The survivor states what the crashed node must have | A write that only the survivor has may be unacknowledged, or acknowledged and rolled back. These look the same. |
| Compare the boot id | A disk can be restored without a reboot. |
| A seal: the final counter, saved after an incarnation has ended | Chosen. Covers orderly stops, partitions and pauses. An old seal names an old incarnation, so it proves nothing. |
| Store with each counter the epoch whose writes it covers | Chosen. Covers a crash after the write set has ended. |
| The substitute copies the writes that the crashed node's counter may not cover | Chosen. Covers the loss of the survivor. |

The copy selects by version. Each stored counter comes with the horizon that its node knew, so it covers
every acknowledged write below that. The source finds the later ones by scanning the group's index. A
list in memory would avoid the scan, but would cost time on every write. The floor now lags the horizon
by one interval, because the copy needs the tombstones of the last seconds.

## What failed

- The first version had only the seal and the copy. On real processes, a source that was killed during
  a backfill then needed an operator: the backfill had replaced the copy. That led to the stored epoch.
- Writing the rule exposed a second hole. A replica counted for all past write sets as soon as it had
  resynced, but its stored counter could predate the resync. Each map change now carries the counter
  (`copies_are_counted`).

## A merge target without space

The target retried forever, and nothing in the group could be deleted meanwhile. After a power loss the
difference is small, so the target now uses up to half of its metadata reserve. Beyond that it declines,
and the controller names the node with the most free space. Trying the other merge nodes in turn was
rejected: a substitute needs the whole group as much as any other node, and may be full too.
