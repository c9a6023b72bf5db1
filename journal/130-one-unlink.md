# Where one unlink spends its time

**Problem.** `hot-directory` unlinks ran at 7,500/s, against 16,000/s for MooseFS without disk syncs. The kernel holds the
directory's lock from an unlink's lookup to its reply, so the rate of 16 mounts is 16 divided by the latency of one unlink.

**Method.** Temporary timers, on a quiet machine with 32 vCPUs and one virtio disk; `hot-directory --seconds 7`. Each row adds
one change and is **one run**; repeats differ by 5 to 10%. Times are means in µs. "Kernel" is the remainder: two FUSE requests
and the transfer of the directory's lock to the next thread.

| Change | Unlinks/s | Bucket lock | Inode lock | Wait for X | Flush | Kernel |
| --- | --- | --- | --- | --- | --- | --- |
| None | 7,662 | 252 | 460 | 23 | 1,053 | 300 |
| Free the file in the unlink's record | 8,988 | 153 | 406 | 16 | 962 | 243 |
| A revoked creator passes the inode to its own lock master | 9,054 | 156 | 387 | 16 | 940 | 268 |
| The lookup waits for S only; X follows | 10,265 | 151 | 293 | 73 | 800 | 242 |
| The master's cache ignores the floor and also copies unrevoked inodes; jemalloc | 10,920 | 146 | 135 | 90 | 830 | 264 |

- **Every file became an orphan.** The kernel's lookup before the unlink counted as a use that an `open` might follow. That cost
  a second copy of the inode in the log and at home, a second lock request with revokes, and a second transaction. If the kernel
  has no cached entry, the last lookup is the caller's own, so the unlink now undoes its extension of the deadline.
- **Passing the inode gained nothing at first**, although read-backs rose from 36,900 to 46,900/s. The counters still showed one
  disk read per unlink. The master checks a cached block by reading a slice of no chunks; that looks like a tombstone, and a
  tombstone's version is raised to the group's floor. So the cache missed for every block older than about 10 s.

**The limit.** `fio` gets 30,000 synchronous writes/s from this disk, and an unlink needs two. A store holds two logs with one
record in flight each, so it never has two to merge. That caps the rate at 15,000/s, and the flush gets slower towards the cap.
Without any lock time, the last row would reach 14,600/s.

**Not built.**

| Option | Gain at most | Objection |
| --- | --- | --- |
| Prefetch the locks of the following inode numbers | 225 µs | Helps only if files are unlinked in the order of their creation, without a listing |
| Answer the lookup without the inode, and drop the link after the flush | 225 µs | The kernel checks ownership against the attributes in that reply; recovery would have to drop each link exactly once |
| Put the logs on fewer stores, so that records merge | Unknown | Helps only where all stores share one disk |

**Side by side, the gain was not confirmed.** Three later runs with `--seconds 4 --fsync` gave 5,565, 4,220 and 4,925/s against
MooseFS's 12,837, 8,258 and 15,314. The vCPUs waited 69 to 102 s for the host in each 45 s run, against under 5 s above, and the
cluster of a preceding run may still have been up. That build has the same requests, messages and flushes per file as the last row,
but a regression has not been excluded.
