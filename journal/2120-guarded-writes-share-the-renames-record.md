# A rename does not wait for the other files' records

**Problem.** Since [1902](1902-every-release-commits-every-file.md), the removal of a possible lock name commits every process's writes. It waited for their record, and then for its own, while the kernel held the directory's lock.
That commit also removed each file's buffer mark, so the other task's next write waited for a third record.

**Design.** The log's durable part is a prefix, so the commits are only appended. `RemovalAdmission` lets the removal take effect only in the incarnation that has appended them.
It extends the `CallAdmission` that each change already checks, so `rename`, `unlink`, `rmdir` and the batch unlink share it. Unlocks and a peer's removal are no later record of this log, and still wait.

| Beside one task with a half-written frame | Before, from the code | After, counted by `RemovalAdmissionTest` |
| --- | --- | --- |
| Serial round trips of the rename and that task's next write | 3 | 1 |
| Records, with that task's `close` | 4 | 2 |

**The mark** stays only on a new file that no program has flushed. Keeping it on every file would report a loss for a counter file whose lock was released just before a power loss.

**Tests.** `RemovalAdmissionTest` has a fence, which loses the write without the rule `removal_follows_guarded_writes`, and a crash at each quarter of the round trip.

## What remains

| Option | Verdict |
| --- | --- |
| Omit the commit, so that the frame is not split | Rejected. No request tells `NAME.part` from a lock, and a peer can take the lock after a fence without ever having seen it held. The reader now gets [all extents](2122-remote-open.md) instead. |
| A peer's `unlink` beside a busy mapping of 64 MiB, 175 ms | Not changed. The removal is in the peer's log, so the stores must be durable first, and no request shows which of them followed the name's creation. That time is 365 MiB/s. |

## Beside a random writer, nothing was gained

One process makes about 5,000 random writes of 4 KiB a second in a file of 256 MiB. Another publishes 1 KiB through `O_EXCL` and `rename`, which takes 1.8 to 2.5 ms without `O_EXCL`. The aim was three times that.
Each rename commits about 75 writes: their blocks must be stored before its record, which carries 260 KB of map pages, and compactions rewrite 1.5 MB.

| Median publish in three runs on a quiet machine | ms |
| --- | --- |
| Before | 11.1; 11.3; 11.6 |
| With this change | 11.1; 11.0; 12.0 |
| Also one batch for all cached map pages, instead of two serial uploads; not kept | 9.2; 11.6; 13.3 |
| Also no optional compaction, which raised the logged pages to 450 KB; not kept | 12.6; 11.6; 13.5 |

The wrong guess was that the compactions set the time. A rename is cheap here only if the log can hold writes as they are, without blocks and map pages, which is a new record format.
`LargeWriteOfOtherProcessAddsNoRoundTrip` is the expected failure.
