# Reading a file that grows

**Problem.** Entry 136 left a window "in theory" in which a read beside a local append returns zeros. Reading the kernel's
code for it suggested two more faults, and a stress run of 10 s per case confirmed both at once. Readers ran on node 0.
*Followers* keep a descriptor; *reopeners* open the file after each `close` and expect its bytes.

| Appenders | Readers | Before | After |
| --- | --- | --- | --- |
| A peer | Reopeners | 42 short reads in 21,898: a violation of P2 | 0 in 26,411 |
| Two peers | Reopeners | 38 short in 3,612 | 0 in 1,067 |
| A peer and node 0 | Both kinds | 322 short in 9,971 | 0 in 2,241 |
| A peer | Both kinds | 9 reads with zeros | 0 |

The campaign had missed them: its appends are too rare to race with two consecutive requests of one reader.

## Short reads

`fuse_change_attributes` discards a reply if the inode's version rose after the request was made. An invalidation raises it,
and so does a local write. `stat` still returns the reply's values, but `read` continues with the old size. The node recorded
the discarded reply as cached, so the peer's next append caused another invalidation, which discarded the next reply too.

| Option | Verdict |
| --- | --- |
| Set the size with `NOTIFY_STORE` | Can overwrite a local writer's byte (093). |
| Distrust replies for a fixed time after an invalidation | Wrong after a pause of the node. |
| Bypass the page cache for every read | A request per read of every asset. |
| **No timeout until one thread has been answered twice; bypass the cache until then** | **Chosen.** It needs no clock. |

Without a timeout there is nothing to invalidate, which ends the chain. Page invalidations and local writes still raise the
version, so a descriptor that is opened in that state reads directly, which does not use the kernel's size.

## Zeros

`filemap_read` takes a page and then reads the size, and every path that raises the size drops the page afterwards. Nothing
waits for a page's references, so the node provides a grace period: the page is dropped, then each thread that may hold it is
seen sleeping or using CPU time, and only then is the larger size sent.

- A cached read sends no request, so the readers are found in `/proc`. Reading `fdinfo` of every descriptor took 4.5 s beside
  300,000 of them, and blocked the store's threads; now only active threads count, and one scan runs at a time. That is still too
  slow for each append. Afterwards the file gets no timeouts, and each `read` names its thread in a `GETATTR`.
- **The first version failed in half of its test runs.** `truncate_pagecache` also pads: a thread that applies size 100 late
  zeroes the tail of a page that has since been read at size 116. Every reply with a new size now counts as padding, and the
  grace period first waits for that thread. A thread that sleeps for a page lock has not finished, but a revoke must not wait
  for it, because the page's `READ` may need that revoke. `wchan` tells that sleep from others.
- A `READ` that overlaps a local append is continued to the new end, or the kernel would pad over the appended bytes.

## Locks and SEEK_END

A second stress run tried 17 pairs of a change and a check. Two failed: `lseek(SEEK_END)` after `open`, and a read under a
byte-range lock while a peer extends the file elsewhere (142 in 11,338). Both use the kernel's size after one request, which
another descriptor's page invalidation can make the kernel discard. `NOTIFY_STORE` raises the size *before* it copies, in every
kernel from 5.14 to 7.3, so a store of one byte from a null address sets the size and changes no page. Nothing lowers the size in
that way: after a peer's truncation, `SEEK_END` was stale once in 14,000 tries.

## Permissions

The kernel checks permissions against its copy too. With two followers and a peer that alternates `chmod` and writes, 196 of 2,080
opens were wrongly denied and 4 wrongly allowed.

| Option | Result |
| --- | --- |
| A revoke waits for all pending replies and for the page invalidation | No gain: the next revoke still discards a queued request. |
| The node checks permissions in `OPEN` | Not built: it cannot undo the kernel's denial. |
| The node sends itself a `SETATTR`, whose reply is never discarded | Not built: it needs the inode's lock, which the waiting caller may hold. |
| **The caller waits while a thread of the node calls `statx` on the inode, through `open_by_handle_at`** | **Chosen.** 0 in 2,052 opens; `SEEK_END` 0 in 226,000. |

It runs only when the mode, the owner or a smaller size is at stake. The store remains for growth, since it needs no capability.

## Lost writes

The same run then showed zeros that did not go away. **A write through the page cache could be stored as zeros**, also on the
earlier code (1 in 12,000 writes). The kernel copies the bytes into the page and unlocks it; another thread applies a new size
from a peer and zeroes the page's tail; the node then reads the request's data from that page.

| Option | Result |
| --- | --- |
| Raise the size with a store before each reply, so that the kernel truncates nothing | Fixed growth: 0 in 14,000. After a peer's truncation, 36 in 8,247 were still lost. |
| Keep the page out of the cache until the reply is applied | Not built: a write of a whole page needs no request first. |
| **Every writable descriptor bypasses the page cache** | **Chosen.** 0 in 3,053 after a truncation. |

That makes reads through `O_RDWR` descriptors requests, and before Linux 6.6 it forbids their shared mappings. A loud failure on
old kernels is better than a silent loss, and one write path is less code.

An independent stress run then lost a third of the writes beside a shared mapping of the same page (the earlier code lost 2%).
The kernel drops the page before a direct write; the mapping reads the old page again and dirties it; its write-back undoes the
write. A write now drops its range again before it returns, and until then its bytes are laid over every write-back: 0 lost in
5,126. Holding back the page's `READ` instead would deadlock with the drop, which needs that page's lock.

A second run, with `munmap` in place of `msync`, found two more cases. A punched byte returned (26%), because `fallocate` had no
overlay. An appended byte was zeroed (0.4%): a write-back zeroes its page beyond the kernel's size, which the writer's thread raises
only after the reply. The node now raises that size itself before it drops the range. That left 1 in 1,060, when the first fault came
after the reply; such a `READ` now waits until the writer has run.

**Cost.** Beside three polling followers and a CPU hog that all share the descriptor, an append takes 4 ms, as before; with a
load average above 60 it took up to 60 ms. The followers' polls are now requests. A reader that starts after the writer bypasses
the cache, and costs the writer nothing.
