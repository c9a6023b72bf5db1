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
| 9 | 2085100 | **Two exclusive creates of one name succeeded**, with no fault, and one file was lost. | A grant that crossed a cache eviction left a directory's lock with the write right but without the read right. Cached buckets were dropped only with the read right, so they outlived the write right. | Drop them with whichever of the two covers them. | `UpgradeThatCrossesReleaseGivesNoWriteRightWithoutReadRight`, for the cause (bug 13) |
| 10 | 2047873 | **A false `ENOENT`** for a name that the same node had created. | A node that was giving up X on a directory requested a bucket's lock before it had staged its own change to that bucket. The grant was delayed until the change was home, so nothing marked its block as outdated. | A request remembers whether the bucket had, or gets, an unstaged change. | `DelayedGrantDoesNotHideOwnCreate` |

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

## Independent review

| | Found by | Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 11 | Reading | **A closed file was truncated, unlinked or overwritten.** | A job stalls on a node that is cut off, is killed, and is rerun elsewhere. The adapter released the killed caller but let its call run, by design, whenever the node came back. No checker saw it: each treats a call without a reply as free to take effect at any time. | A call checks, after its last suspension, that its caller still waits. Cancelling the task would have broken every operation that relies on running to its end. | `AbandonedCallTest`, `test_killed_caller_does_not_destroy_file_after_stall` |
| 12 | 2 in 24,000 seeds, once holes were punched | **A peer's closed write was zeroed**, or a punch failed with `ESTALE` although it had taken effect. | `fallocate` was repeated after a fence because it is idempotent, which it is not once a peer has written in between. | It completes if its record was replayed, like other changes. | `ReplayedHolePunchIsNotRepeated` |
| 13 | Reading; not reproduced above the lock client | Stale names in the kernel, and directory times that are not loaded. | The fix of bug 9 treated one consequence of holding the write right without the read right. A directory that is striped in that state also skips the invalidation of its entries. | The lock client does not let the write right be used without all of X. | See bug 9 |
| 14 | 1 in 50 seeds, once `fallocate` was called | A false `ENOSPC`, and a capacity of 0 in `statfs`. | A new incarnation had not been told the capacity, and a new controller summed only the nodes that had reported. | Publish only a complete sum, and wait for the first. | `FixedSeedsKeepPromises` |
| 15 | Arithmetic | A write-back is refused on a disk of 64 MiB, the smallest that is allowed. | 3,072 small blocks can need 2.19 MB of a 2 MiB journal record. The fourth alarm above was a real bug. | At most 2,457 blocks per batch. | `WriteOfManySmallBlocksFitsJournalOfSmallestDisk` |
| 16 | Reading; no loss reproduced | A record could survive a crash without its data. | With over 3,072 tiny attachments, the block client split the record's one atomic write. | An attachment counts as at least 4 KiB of the record. | `RecordAndItsAttachmentsAreOneWrite` |
| 17 | Reading; not reproduced | `fallocate` could shrink a file. | It compared the size before it waited for a commit that extends the file. The kernel serializes the two. | Compare after the wait. | None |
| 18 | 65 machines | Healthy nodes were evicted while links were saturated. | See below. | | `SaturatedLinksFenceNoNode` |
| 19 | Seed 556371 | **A read of an open file ended early**, at 64 MiB, with no error. | The reader had been fenced and the file unlinked. Freeing a large file starts by cutting its size, and the reader rejoined between two steps. | The first step marks the inode with a `data_version` of 0, which gives `ESTALE`. | `PartlyFreedFileIsNotRead` |
| 20 | Seed 7008021 | After a power loss of all nodes, every call stalled for good. | A merge's target was the first assigned node, which was still resyncing and had a full disk. No file could be deleted before that merge. | Prefer a target that was complete. A target that cannot hold even the last writes would still stall. | `MergeWaitsForRecentMemberOfEarlierWriteSet` checks the target |

**The other relaxations stand.** The kernel holds the parent's lock during `mkdir`, `unlink` and
`rename`, and a failed revalidation falls back to a lookup that needs that lock, so no process sees an
uncommitted name. The exceptions are a killed caller and `wutong rm -r`, for at most one lease; a file
that is created on the strength of such a name fails its `close`. `EIO` after a peer's rewriting close
drops only unflushed writes, and is reported.

**Saturated links.** With connections that take turns, the simulation fenced nobody at 16 MiB/s and up.
It did once all frames of a host shared one queue. The reachability probe waited behind the reads,
and a read that timed out was sent again while its first response was still queued. Now a read stays
in a per-replica window until its response arrives, and any response withdraws a report. Nodes fenced
among 64 readers without the cooperative cache, one run each:

| Link | Before | Window from 256 reads | Window from 2 reads, and withdrawn reports |
| --- | --- | --- | --- |
| 72 MiB/s | 1 | 1 | 0 |
| 32 MiB/s | 8 | 9 | 4 |
| 16 MiB/s | 3 | 3 | 2 |

The remainder is the floor of one block per reader: 64 MiB are 2 s at 32 MiB/s. Removing it needs
smaller reads, or pacing by the sender. The fix was not measured on real machines.

The sender now paces itself ([112](112-send-window.md)).

## A million seeds

The seeds 10,000,000 to 10,999,999 at commit b4b4228 made 1.02 billion calls. Ten failed, from four causes. No call returned wrong
data, and none lost a confirmed write.

| | Seeds | Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 21 | 10110742 and six more | `fsck` called intact data absent, **and planned the file's deletion**. | Its group was unavailable for a few seconds, after late evictions. | Such a path is unavailable, and has no repair. | `AnUnavailableGroupCausesNoRepair` |
| 22 | 10511106 | Replicas differed in a block of stored locks. | A new master discarded them before it had the previous master's report, so its tombstone had the same version as the block. A lower version would have leaked it. | Discard after the rebuild. | `NextMasterDiscardsStoredLocks` |
| 23 | 10534213 | A resync stopped for over 2 minutes. | The throttle charged each request that was in flight on a slow disk four times its duration, and the next one waited 124 s. | The delay is at most 2 s. | `SlowRequestDelaysNextOneByBoundedTime` |
| 24 | 10962740 | A fenced writer got `EIO`, although no peer had changed the file. | A peer's close meant to rewrite data that had lost a replica. The data had been truncated, and the empty commit changed the data version. | No commit without data. | `CloseThatRewritesNothingKeepsWritesOfFencedPeer` |

## Long run

At commit 0bfbc2b, the seeds 4,000,000 to 4,099,999 are clean: 67 million calls in 2 million simulated
seconds. Bugs 9 and 10 showed in 3 of about 100,000 seeds, so a change to locks or caches needs a run
of this size.

At commit 522ac46, with the wider campaign, the seeds 8,000,000 to 8,099,999 are clean: 102 million
calls. Bugs 19 and 20 each showed once in the roughly 130,000 seeds before, so rarer ones may remain.

After the fixes of bugs 21 to 24, 315,000 fresh seeds at commit 52233b8 and the seeds 18,000,000 to 18,099,999 at
commit 2fd0685 are clean. So are 1,536 fresh runs of each of the 13 single faults at 52233b8, whose longest stall was
5.6 s. That includes the model kernel's blocked notifications; an earlier commit reached 6.003 s once, with two of them.
