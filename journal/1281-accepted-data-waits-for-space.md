# Accepted data was dropped with ENOSPC

**Problem.** A reservation counts on disks that can fail, and on a node that stays live. After a disk failure, a repair or a long fence, a commit found no space and dropped its buffer.
`close` reported that, but render tools ignore it.

**Chosen.**

| Change | Test that fails without the changes |
| --- | --- |
| A commit keeps its buffer after `ENOSPC`, and is repeated each second. So is the rewrite at a flush. | `ExhaustedDisksTest`; `FlushSucceedsOnFullDisks` |
| For 10 s after a lack of space, a transaction has one window. A batch of 18 MiB that fails discards all its blocks, so it might never fit. | None by itself |
| Repairs stop at 98% instead of 99%, the limit of accepted data. | `RepairPlanTest.LeavesSpaceForAcceptedWrites` |
| A node buffers at most its share of the space between 95% and 99%. | `BufferedDataIsStoredAfterALongFence` |
| A substitute's copy of recent writes takes at most 3/8 of the store's reserve, like a resync. It had taken the space of log records. | `RemovalsCompleteOnFullDisks` |
| The removal of one of several links waits for a full substitute. | `RemovalsThatKeepInlineDataWaitForAFullSubstitute` |

The bound on buffers replaces the space that surveys retained for a fenced node. That retention ended after 10 minutes, was lost with the surveying node,
and made `df` show 103 MiB free where 2 MiB could be written. The bound binds only if the cluster has under 25 times a node's buffers for each node.

**Rejected.**

- *Subtracting the copies that repairs have yet to make from each survey.* That protected reservations of `fallocate`, which [no longer exist](1282-fallocate-stores-zeros.md).
  For buffered data the 98% limit and the retry suffice. It would refuse new frames while a node is off although the other disks have room.
- *Waiting without a timeout in the commit that releases a lock.* A peer's `rm -r` would stall on that file before it had freed anything. That commit uses the last 1% instead, and then waits up to 10 minutes.
  Without that wait, 2 of 300 fresh three-node seeds still dropped data.
  An unlinked file is treated alike, because its blocks are freed only after its `close`.

**Not done.** Only a commit with the lock may hold uncommitted data. Keeping the buffer across a release, as across a fence, would let a peer read the file without writes that have returned.

**A wrong guess.** Lowering the planner's limit to 98% was not enough. A drain just after 140 MiB had been written was planned with outdated sizes, and its resyncs filled both other disks to 100%
(`PreallocationTest.SpaceOutlastsADrain`). A resync that cannot finish now stops at 98% by itself.
The partial copies then grew with each overwrite, which failed after 37 MiB. So the planner also cancels a move that no disk has room for.
