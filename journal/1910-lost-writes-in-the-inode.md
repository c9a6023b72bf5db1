# Where a lost write is recorded

**Problem.** A dropped write was an error only in its node's memory: in the handle, and after a crash in a set that any writable `open` or restart erased. The next four entries are the bugs that followed.
The rule now is that the file keeps the error, on every node, until it is emptied, removed or released.

| Option | Verdict |
| --- | --- |
| Save and mirror the node's set | Not built. Peers never learn of it, nor does anybody if the node stays down. |
| Have the recoverer turn the log's write marks into a flag of each inode | Not built. It would have to change inodes before it releases the crashed node's locks, so one unavailable group would delay every failover. A write mark also stays after `fsync`, and is absent before the first commit. |
| Look the file up in the list of interrupted files | Not built. A scan for each `rename`, and the list is written after the locks are released. |
| A *buffer mark* in the inode: the incarnation whose buffer has data of the file | Chosen. The mark exists only while its node holds X, so whoever else reads it knows that the buffer is gone. Replay is all that recovery does, and a `rename` reads the inode anyway. |

The mark is an extension of the inode that an older node may drop, so it needs no feature level.

**The first write to an existing file** is in no log record. Logging the mark without a wait leaves a window in which a power loss goes unreported, and keeping the mark after an `fsync`
would refuse confirmed files. So that write waits for its record. A create carries the mark, and needs no wait: without its record there is no file.

**Cost,** in log records that a program waits for. `LostWriteTest.MarkAddsNoRecordToAPublish` and `WriteMarksTest.MarksOfConsecutiveWritersNeedNoFurtherRecord` count the first two rows; the others follow from the code.

| Calls | Before | Now |
| --- | --- | --- |
| Create, write, `close` | 1 | 1 |
| Open of an existing file, write, `close` | 1 | 2 |
| Each write and `fsync`; each append that alternates with a peer's | 1 | 2 |
| A shell's `> new`, which closes a duplicate before the first write | 2 | 3 |
| Create with `O_EXCL`, and `close` without a write | 1 | 2 |
| A synchronous write; `rename` | 1 | 1 |

An inode that has added fields grows by one byte. Availability costs too: a peer cannot tell a paused writer from a dead one, so its `rename` fails until that node has rejoined,
and a database whose writer died between a write and its `fsync` gives the next `fsync` one `EIO`.

**What failed.**

- The first version buffered the write, and then waited for the mark. The simulation's checker found a `lookup` that saw the size of an append which then failed with `EIO` after a fence. The mark now comes first, and the write's checks are repeated after the wait.
- Removing the mark with every commit that empties the buffer would make a stream wait after each upload. Uploads leave it, and it expires with the 2 s of dirty data.
- A drop after a fence must not mark the file of a peer's rerun. Each pending loss has the `data_version` that its writes followed, and a later truncation to size 0 cancels it.
- The wait made two rules of the simulation look unnecessary, because it hid them from their scenarios. Those now start with a marked file, or observe the size before the wait.
- A write to each of 15,000 open files, on a disk that takes 8 ms, no longer ended within the 60 s of `leads_many_dirty_files_exceed_5s`. Such a sequence now marks up to 128 following files in one record. In another order, each write still waits.
- A peer's SQLite failed with "disk I/O error" after a writer's fence (`known_k1_sqlite_rollback_truncates_database`), which no earlier release did. Its rollback relies on nothing that was not synced,
  so an `fsync` under SQLite's locks neither reports nor consumes the loss (`test_sqlite_on_peer_recovers_without_error`). Writing those files through would need no exemption, but one record per page. Other databases get the one `EIO`.
- The mark that a resumed writer restored had no version, so its file stayed listed after a peer's rerun (`appends_rewritten_frame_stays_interrupted`).
- An independent, model-run review found that a peer's write during a fence made a mark without data a permanent loss, which the rejoined node then withdrew from the list. The inode now names the replaced mark, so that node can clear it (`LossEndsWhenAFencedNodeHasBufferedNothing`).
  It also found that a prefetched mark left its file among the flushed ones of `CrashMemory`, and that the simulation's checker excused every `EIO` after one create without a reply.
- `test_loops_across_fence` expected no error on the peers of a fenced lock holder, whose dropped increment one of them must now report. It bounds their errors by the fenced node's.
- 350 concurrent writes all passed the check for buffer room, and then waited for their marks. The writer's peak memory was 136 MiB instead of 99, and `test_hostile_shapes.py` failed once at 203 of 192 MiB.
  Flushing such writes at once left that test at up to 185 MiB. Waiting for room under the inode's lock deadlocked in two fixed seeds. Such a write now starts again without the lock: 147 MiB, against 150 for 0.3.0, in one run each.
