# A stall stays with the calls that need the unavailable group

**Status.** S1 to S3 and S6 are built, with cancellation in place of the error `kStalled`, and without the monitor; [entry 2300](2300-a-stalled-wait-is-cancelled.md) replaces the section on locks below. The timeouts under "Deleted" remain, because they also apply in a healthy cluster.
S4 is built in [entry 2320](2320-an-attachment-held-the-log.md), and the lock table of S5 in [entry 2321](2321-a-fenced-node-kept-its-read-locks.md). [Entry 2301](2301-release-waited-for-an-unavailable-stripe.md) removes the wait of a release for a bucket that is not home.
The measurements are of 0.3.0, and the rest is the design as it was reasoned from the code. [Entry 2016](2016-order-of-the-availability-work.md) defines *level L*, the invariant monitor and who edits which file.

## Problem

The manual promises that calls which need no unavailable group work. Independent, model-run testing on real processes found seven exceptions. Each repeated in all of at least two runs, passed without its trigger, and lasted until the group returned.

| The waiter | Holds | So these stall |
| --- | --- | --- |
| `LoadFirstBuckets`, after the eighth lookup miss in a directory with one unavailable stripe | S of the directory | All its changes. With 1% of the groups unavailable, 47% of the directories with 64 stripes have such a stripe. |
| `ReadFile`, for one data block | S of the file | A peer's write to another part, and each `stat` behind that |
| A log record whose attachment, a file of 20 KB, is in the group | The order of the log | Every later commit of the node, and the peers that need its locks |
| A pre-image that gets its number from the pool of a group that has failed since | The same | Every change on 7 of 7 nodes without disks |
| A crashed node whose log is unavailable | Its read locks, also on the root | Changes of what it had only read |
| Eight calls on the snapshot mount | All 8 offload threads | That whole mount. Its callers cannot be killed either. |
| A master that has just restarted, and so ignores footprints | Its groups | Reads of unrelated files; [entry 2014](2014-footprints-in-blocks.md) fixes that. |

By the code, the first mistake is also in `PrefetchDirectory`, `LockFrame`, `PrefetchName`, `FindFileForUnlink`, a lookup whose caller was killed, and a directory's rename, which holds the cluster's rename lock.
`Allocator::AllocateRange` waits for a blocked group without a timeout, although any group would do.

## Invariants

A block is *blocked* if its group has no primary, or an unreplayed log of a fenced node may have changed it. A call *needs* the blocks of the names, inodes and bytes that it names, and nothing that is only prefetched, allocated or logged beside them.

| Name | Rule | The simulation checks |
| --- | --- | --- |
| `stall_holds_no_pin` | No task keeps a lock's pin, a memory permit or a shared thread for over 2 s while it waits for a blocked block. Exception: the commit of a file keeps that file's lock. | The age of each pin that a revoke awaits, and each semaphore's holders |
| `stall_holds_no_log` | A record's durability depends only on the groups that its log currently names. | The age of each live log's oldest record that is not durable, once the log has moved |
| `attachment_precedes_reference` | A block is neither home, staged nor released before the attachments that it refers to are home. | At each home write and each staging |
| `fenced_holder_keeps_only_writes` | A fenced incarnation holds a lock only if it had IX, X, NAME X or DELETE on it. | Each lock table after a fence |
| `unaffected_calls_complete` | Every call that needs no blocked block returns within 6 s. | End to end; see S6 |

## Options for locks

| Option | Outcome |
| --- | --- |
| Fix each prefetch: skip groups without a primary | Misses a group that fails during the wait, blocked ranges, and the next call site. |
| Cancel any reader whose pin has delayed a revoke for 1 s | One place, but the reader takes the lock and waits again, so each of a peer's writes costs 1 s. It cannot apply to a rename. |
| Hold no lock while reading, and validate afterwards | Right for data blocks, which never change. For names it rewrites every operation, and changes the path of a publish. |
| **The wait fails; the operation unwinds, waits without pins, and runs again** | Chosen. Each read already has an error path, for `kCorrupt`, and `SessionRunner::RunAttempts` already repeats operations after a fence and on `ERESTART`. |

1. `fs/stall_guard.{h,cc}` wraps the session's four kinds of wait: `LockClient::Acquire`, `Read`, `Scan`, and the fetch of a data block. The wait itself runs in the session's scope, and keeps its position in the lock's queue.
2. The wrapper returns `kStalled` at once if the group has no primary. It does so after 1 s if the map has any group without a primary, or a log that has been unreplayed for 5 s. **In a healthy cluster it never fails**, so contention cannot become a livelock, and a cached lock or block costs nothing more.
3. The error carries the wait's id, in an added field of `Error`. `RunAttempts` awaits that id, and then repeats the operation. Waits for one block share an id. A granted lock is left cached, not pinned.
4. An operation that has failed so three times, each time for a wait that then ended within 5 s, meets contention and not a blocked block. Its next attempt uses 5 s in place of 1 s. That is the one case in which a pin may exceed the invariant's 2 s, and the monitor allows it.
5. A prefetch ends at the error, and remembers no result. A listing of a directory with a blocked stripe needs it, and so waits, without a pin.
6. An allocation takes another group on this error.
7. `kStalled` is local. It is never sent, stored, reported as damage or turned into an errno; `GetPosixErrno` asserts that. It can arise only before an operation's commit.
   Tasks outside `RunAttempts` either end, like a prefetch, or use `RunUntilUnstalled`, which is the same loop: the orphan reclaimer, the snapshot cleaner, retagging and directory times. A file's commit and a lock's release use the plain, waiting calls.

The danger is a caller that takes every error for damage, and drops buffered data. So the wrapped calls get new names, and each call site changes deliberately. A test rule makes them fail at random in a healthy cluster, which exercises each error path in the existing campaign.

## Options for the log

| Option | Outcome |
| --- | --- |
| Act as after a fence, and repeat the commit from the write buffer | Ends the node's file locks, and so fails unrelated jobs. |
| Renumber the attachment | Later records and cached inodes have the number too, and one copy of the record may already be durable. |
| Let later records overtake it | A replay takes the gap-free run, and later transactions may depend on it. |
| **Store the attachment in the log, and write it home later** | Chosen |

When an attachment's group is not writable, `LogStorage::WriteRecord` writes it to a *spill slot* of the log's own group, atomically with the record. The log's range has room: indexes from 2^21 + 256 on are unused.
The record lists the pairs of number and slot in `spilled_attachments`. Checkpoints carry that list until the block is home, and a move copies the slots. A reader of data asks no master, so the block that refers to it stays in the write-back queue, and its lock stays, until then.
Only calls on that file wait, and they need the group. Slots are bounded by the records that were in memory when the group failed, because no later number is taken there.

For that, `PreImageAllocator` counts only pools of writable groups as ready, drops the others, and refills when the log moves.

**What remains.** A directory block whose pre-image was in flight at the failure waits for that group. So does the release of X on a directory, if a bucket that was changed under it is in that group and not yet home.
S6 counts such a directory as blocked; the manual must say so.

A recoverer of 0.3.0 would call such a log unreadable, so spilling needs level L. Below it, only the allocator's change applies. Nothing else here changes a message or a format.

| Crash or fence | Outcome |
| --- | --- |
| During an unpinned wait | The operation has committed nothing. It runs again in the next session. |
| Before the spilled record is durable | It was not acknowledged. An earlier copy of it is only in a group that the map no longer names. |
| After that, with the group still unavailable | The replay writes spilled blocks home first, and so waits, as it does today for metadata. The footprint limits the effect. |
| After the home write, before the checkpoint | The replay writes the same block and version again. A later tombstone has a higher version. |
| The group is declared lost | Every incarnation ends. The replay writes the block to the emptied group, and `accept-loss` treats the file like any other of that group. |

## Read locks of a fenced node

`LockTable::RemoveDepartedClients` removes a fenced holder from each lock on which it has no right to write. Its lease has ended, so it uses no cache, and a replay writes only blocks that it had changed under such a right.
A master that uses a footprint already does this. The open files of a restart are protected by its reservation, as they are after the replay today. An old master keeps more, which is safe.

## The snapshot mount

Its calls use non-blocking sockets on the event loop, in place of `RunBlocking`. It answers `FUSE_INTERRUPT` with `EINTR`, and closes that call's connection, which cancels the handler. The node's limit of 64 snapshot handlers stops counting one that has returned `kStalled` and waits.

## Cost at 600 storage nodes and 1,400 without disks

No call, flush or map field is added. A wait that is not cached costs one more coroutine frame, and one test of a flag that each epoch updates. While any group is unavailable, an operation whose wait exceeds 1 s runs twice, from warm caches.

## Deleted

The timeouts with which single callers guard against one stalled group today: in `TakeNumbers`, `PreImageAllocator`'s `kRefillTimeout`, and the cleaner's doubling timeout, as far as its tests pass without it. `ConnectClient`'s `RunBlocking`.

## Steps

| Step | After | Files | Test |
| --- | --- | --- | --- |
| S1 | The schema | New `fs/stall_guard.*`; `fs/session.h`, `fs/session_runner.h`, `fs/caching/metadata_reader.cc`, `fs/caching/inode_locks.cc` | New `fs/stall_guard_test.cc`; the campaign with random `kStalled` |
| S2 | S1 | `fs/names/` (listing, lookup, name locks, removal, rename), and the prefetchers in `fs/caching/` | New `sim/stalled_name_test.cc`: each of the seven holders named above, and a peer's change within 6 s |
| S3 | S1 | `fs/files/file_read.cc`, `fs/files/file_map.cc`, `fs/space/allocator.cc`, `fs/snapshots/cleaner.cc`, `fs/files/orphan_reclaimer.cc` | New `sim/stalled_data_test.cc`: a write beside a stalled read; 65 creates beside a blocked group |
| S4 | The schema | `wal/log_storage.*`, `wal/write_ahead_log.cc`, `wal/write_back_queue.cc`, `wal/recovery.cc`, `fs/snapshots/pre_image_allocator.cc`. The allocator can land first. | New `wal_testing/spill_test.cc`: each row of the crash table. Without `attachment_precedes_reference`, a peer reads an absent block. |
| S5 | | `lock/lock_table.cc`; independently, `cli/snapshot_command.cc` and `fuse_linux/snapshots/snapshot_handlers.cc` | `sim/footprint_test.cc`: a create in a directory that the crashed node had listed. On a mount: 100 stalled readers, a further read, and `SIGKILL`. |
| S6 | The monitor | New `sim/stall_isolation_test.cc` | It records the blocks of a tree in a healthy cluster, stops two nodes, and issues random calls, stalled ones included. The record, not the product, says which must return. With and without a snapshot and an unavailable log. |
