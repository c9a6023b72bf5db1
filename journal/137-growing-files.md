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

- A cached read sends no request, so the readers are found in `/proc/*/fdinfo`. That takes tens of milliseconds, too long for
  each append. Afterwards the file gets no timeouts, and each `read` names its thread in a `GETATTR`.
- **The first version failed in half of its test runs.** `truncate_pagecache` also pads: a thread that applies size 100 late
  zeroes the tail of a page that has since been read at size 116. Every reply with a new size now counts as padding, and the
  grace period first waits for that thread. A thread that sleeps for a page lock has not finished, but a revoke must not wait
  for it, because the page's `READ` may need that revoke. `wchan` tells that sleep from others.
- A `READ` that overlaps a local append is continued to the new end, or the kernel would pad over the appended bytes.

**Cost.** Beside three polling followers and a CPU hog that all share the descriptor, an append takes 4 ms, as before; with a
load average above 60 it took up to 60 ms. The followers' polls are now requests. A reader that starts after the writer bypasses
the cache, and costs the writer nothing.
