# Bugs that the simulation of whole nodes found

Every layer had passed its own fault tests. The seeds are those of the commit at which each bug was
found; a later commit gives other executions.

| | Seed | Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 1 | 80 (1 in 140 seeds) | `close` never returned, and committed records without end. | Windows that had lost a replica were forgotten only when they were rewritten. After a truncation there was nothing to rewrite. | Forget them at the commit. | `CloseEndsIfDataThatLostReplicaWasTruncated` |
| 2 | 13243 | **Acknowledged writes were lost.** | A disk was rolled back by 1.6 s, which its write counter did not show. The merge waited only for the last write set, and trusted that disk for an earlier one while that set's substitute was down for a few seconds. | Wait for each member of an earlier set until it has been down for 30 s. | `MergeWaitsForRecentMemberOfEarlierWriteSet` |
| 3 | 21699 | A block server crashed. | A merge was retried after the map had withdrawn it, and before its task was cancelled. It had no nodes. | Check the map before each attempt. | None; it needs two wake-ups in one turn. |
| 4 | 11158 (1 in 2,500) | Log blocks leaked, or differed between replicas. | The map had one spare group per log. A second target of a move replaced the first, and the checkpoint that listed the first was in the second. | The map keeps all spare groups until a move completes. | `MapNamesEverySpareLogGroupUntilMoveCompletes` |
| 5 | 4890 | Replicas differed in a block of stored locks. | A master failed while it wrote the block. Its successor cleaned up only what its own replica had. | One range tombstone, without a scan. | `StoredLocksReplaceReportOfUnrecoveredNode` covers the clean-up, not the partial write. |
| 6 | 10183 | `open` failed with `EIO`. | It waited through a fence that dropped another handle's writes, and took that failure for its own. | Count failures from the attempt that succeeds. | `OpenDoesNotFailForDroppedWritesOfOtherHandle` |
| 7 | 2181 | `fsck` called an entry dangling while its inode's group was unavailable. | Only two of three checks allowed for unavailable groups. | Skip such entries. | None |
| 8 | Directed test | The list of interrupted writes lacked a node that had just been recovered. | No lock covers the record, so a scan saw it only once it was home. | The listing has all logs written home first. | `ListsOnlyFilesWithUnflushedWrites` |
| 9 | 2085100 | **Two exclusive creates of one name succeeded**, with no fault, and one file was lost. | A grant that crossed a cache eviction left a directory's lock with the write right but without the read right. Cached buckets were dropped only with the read right, so they outlived the write right. | Drop them with whichever of the two covers them. | None; verified with that seed and 2087663. |
| 10 | 2047873 | **A false `ENOENT`** for a name that the same node had created. | A node that was giving up X on a directory requested a bucket's lock before it had staged its own change to that bucket. The grant was delayed until the change was home, so nothing marked its block as outdated. | A request remembers whether the bucket had, or gets, an unstaged change. | None; verified with that seed. |

For bug 2, waiting the full 30 s for every past write set was the simpler fix. It would have added
30 s to each restart of a node whose partner has been down for long, which protects nothing: by then
the write counter covers the earlier set. A disk that is rolled back by less than 2 s, while the only
other holder of its writes is away for over 30 s, still loses them. No wait can tell that from a disk
that is intact.

## Alarms that were not bugs

- A node reads the effect of its own call that is still in flight. A fence rolls the call back, and
  its retry fails. The checker now allows that node, and no other, to have seen it. That includes
  an `ENOENT` in a directory whose `rmdir` is rolled back (seed 3062038).
- A fenced writer gets `EIO` although the peer only closed the file. That close stored the peer's
  earlier writes anew, because they had lost a replica, which counts as a change. The error is safe,
  and needs two nodes with unflushed writes to one file.
- Two changes to one name on one node complete in one record, and the model kernel cached the first
  reply last. A real kernel serializes them.
- A write-back of 210 blocks was refused, and its sender aborted (seed 120884). The campaign had
  journals of 256 KiB, which break the limit that `StoreOptions` states. They now have 1 MiB. The
  block client's batches are sized for a real disk, whose journal has at least 8 MiB.
- An eviction that was decided during a partition takes effect seconds after it, during `fsck`.

## Long run

At commit 0bfbc2b, the seeds 4,000,000 to 4,099,999 are clean: 67 million calls in 2 million simulated
seconds. Bugs 9 and 10 showed in 3 of about 100,000 seeds, so a change to locks or caches needs a run
of this size.
