# A stalled wait is cancelled, and no error reports it

**Found by** independent, model-run testing of 0.3.0 on real processes. [Entry 2013](2013-stalls-stay-with-their-calls.md) lists the cases and has the first design.

| How it showed | Cause | Test in `sim_test` |
| --- | --- | --- |
| After a program had read 12 available files and exited, no node could change their directory. | `LoadFirstBuckets` kept S while it scanned an unavailable stripe. Five other prefetches had the same mistake. | `StalledCallTest.PrefetchOf*`, `PrefetchFor*` |
| One stalled `pread` stopped a peer's write to another part of the file, and each `stat` behind that. | `ReadFile` kept S during the fetch. | `ReadKeepsNoLock` |
| By the code: a stalled lookup, listing, create, unlink, `rmdir` or retagging blocked the directory, and a stalled move blocked all moves of directories. | The same, also with the rename lock | The other `*KeepsNo*Lock` |
| The 65th create hung in 3 of 10 unrelated directories. | `AllocateRange` waited for the header of a group that looked healthy, but was blocked by an unreplayed log. | `StripesAvoidBlockedGroups` |

Each of these tests also runs without the rule `stall_holds_no_pin`, and must then show the stall.

## Options

| Option | Outcome |
| --- | --- |
| An error `kStalled`, which `SessionRunner` repeats (entry 2013) | Not built. It would pass through `LockInodeBlock` and `MetadataReader`, which commits and releases use too. `WriteBack::Commit` drops a file's buffer on any error, `NamingFlush` records a refusal, and `LossIndex` takes a failed read for an absent block. |
| Let the wait continue, and drop only the pins | It keeps the position in the lock's queue. But `LoadBucket` and the listing would put blocks into a cache that no lock covers. |
| **Cancel the wait in the function that has the pins** | Chosen. `StallGuard::Watch` yields an empty `std::optional`, which `CO_TRY` cannot forward. That function drops its pins, waits for the same block, and repeats its loop. No watched wait follows an operation's commit, and no commit of a file is watched. |

The timeout is 250 ms, and doubles with each stall of one operation. That replaces the design's two timeouts and its count of three failures. A call that is only slow loses its position in a queue a few times, and then completes.
The guard cancels nothing unless the map has a group without a primary, or a log that has been unreplayed for 2 s.

## What went wrong on the way

- **A cancelled request for a bucket can still be granted**, with the block as the master had read it. If the directory was unpinned meanwhile, a peer can have changed that bucket under X on the directory. Cached, the old block let a second create of one name succeed.
  Reading found this before the first run, and `DelayedGrantOfBucketOverwritesNoEntry` shows it. So `WaitForStalledBucket` obtains the bucket's lock once, and no grant of that bucket is cached until then.
- **The wait without pins must need no more than the call.** At first it scanned with `collects_from_holders` for every listing. A listing under S then waited for a silent holder of a bucket, which it does not need.
- **A change could succeed and stall others.** Under X with all buckets cached, a create in an unavailable stripe needed only the log. The release of X then waited for that stripe, and so did every peer.
  Such a create now waits itself, because its bucket could not leave the log's memory. That is a cost: a lone writer used to continue in that case.
  [Entry 2301](2301-release-waited-for-an-unavailable-stripe.md) covers a change that precedes the failure.

## Evidence

- `StallIsolationTest` starts 400 random calls on seven nodes beside unavailable groups. A record of the tree's blocks says which must return within 6 s. After the groups' return, every call must succeed and the tree must equal the model.
  The groups fail before the calls, during them, or together with a log; each with and without a snapshot. CI runs 6 seeds, and 180 passed. Before [the log's part](2013-stalls-stay-with-their-calls.md#options-for-the-log) was built, 1 of 60 failed, with a snapshot.
- Without the rule `stall_needs_blocked_block`, waits are cancelled after 100 µs in a healthy cluster, which exercises each repetition. The campaign passed 200 such seeds, and 300 more with snapshots.
- The three reproductions on real processes pass: the prefetch, the read, and the node that returns beside its unavailable log.

## Cost

No message, format or feature level changes. A watched wait costs a list entry and a clock read, and a lookup or a change of a name two or three more coroutine frames; this was not timed. A healthy cluster runs no timer.
Each epoch costs one pass over the groups and the incarnations. While any block is blocked, a wait of over 250 ms for any reason is repeated, and a peer can wait for 375 ms behind a call that is about to stall.

## What remains

[The manual](../docs/locks.md#stalls) lists three stalls that still reach other calls: the range of a directory's times, an attachment that was in flight, and a block that a change of a file has to read.
The last would need a release of X without a commit of the accepted writes. `RequiredCompactionKeepsNoLock` is its expected failure. An optional compaction is skipped (`CommitSkipsCompactionOfUnavailableBlock`).
The cleaner's, the reclaimer's and `lseek`'s repetitions have no test of their own with an unavailable group; only the forced stalls can reach them.
