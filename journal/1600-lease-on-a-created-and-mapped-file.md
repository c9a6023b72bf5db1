# A write-back broke the lease on a created file, and dropped its pages

**Problem.** The node opens its own descriptor within the first `O_RDWR` open of a file, but [not within a create](1261-write-back-through-own-descriptors.md).
The first write-back of such a file therefore broke its lease. The open failed with `EWOULDBLOCK`, and every later write-back dropped the pages, which loses the bytes of a direct read that has pinned one.

| Option | Result |
| --- | --- |
| Open the descriptor before the reply to CREATE | Built. `open_by_handle_at` instantiates the inode through a LOOKUP of `.`, and `programs_syncfs_breaks_write_lease.py` passes. But a publish through `mkstemp` takes 13 requests instead of 9, and 3.3 to 5.9 ms instead of 1.3 to 1.4 ms (three alternating runs of 500 files, on a loaded development machine). Not kept. |
| Open it just after the reply, or at the first page fill | Not built: it would break the lease of a program that takes it at once, even without any write-back. |
| **Repeat the open until the lease has ended** | Chosen. No page is dropped, and a publish costs what it did. |

The lease is still broken, as by any other program's open. The write-back now waits for the holder, for at most `lease-break-time`. That trades a possible loss for a stall.
