# What a restart, a crash and a rejoin do with each piece of state

**Problem.** Seven bugs of 0.3.0 had one cause: state that a new process or incarnation lacked, with an unsafe default. So every member of the adapter's classes, of `OpenFile`, `Handle` and `Session` was read for the same mistake.
This was a model's reading, not a proof. It missed the history guard of entry 1937, which is in `Node`.

| State | Restart | Crash | Rejoin |
| --- | --- | --- | --- |
| Unflushed and flushed blocks (1930, 1940) | Saved; unknown from 0.3.0 | Unknown | Kept |
| Merge bases of locked pages (1931) | Rebuilt from the locks | Those handles fail | Those handles fail |
| Locks that announce writers (1932) | Taken and reserved | Taken again | Taken again |
| Lock names (1933) | In a file | In that file | Kept |
| Pages and sizes of open files (1934) | Dropped, refreshed | Dropped, refreshed | Dropped, refreshed |
| Changes that peers' kernels have not seen | Assumed for each writer | Flushed writers have none | Kept |
| The ban on attribute timeouts | Saved | Set for each writer | Kept |
| Large closed files (1938) | Saved | Mirrored | Kept |
| The position in the cluster's history (1937) | Saved | Mirrored | Kept |
| The error that `syncfs` owes for a crash | Saved | Set again only if a writer is still open | Kept |

These needed no change:

| State | Why |
| --- | --- |
| Inode records of closed files | They are evicted at any time, so their defaults are in daily use. |
| Split writes, the write overlay, pending commits, entries and grants | The drain ends them, and after a crash their calls fail or their timeouts are awaited. |
| The times of lock grants and name creations | The default is the earliest time, which commits every file. |
| The writers of each file | Their changes are committed or lost, and the next write records them again. |
| Authorizations of batched unlinks | Without one, the batch is refused. |

**Left.**

- `FileWriters` loses the ancestors of openers that have exited, and `WorkingDirectories` the lookups that it has queued for 500 ms. No failure is known from either.
- A writer that continues after a crash loses its `WriterState`, so a killed process that had written through it no longer gets the file listed.
- The node holds no lock on a lock file after any of the three events, so it does not learn of a peer's removal. That is a listed limit.
- A test for the error of `syncfs` passed without the change on the test machine's kernel, so it was not kept.
