# Mappings and copies gave old bytes and sizes after a peer's `close`

**Found by** independent, model-run testing.

**How it showed.** A process kept a file open while a peer changed and closed it.

| Change | The reader got |
| --- | --- |
| An overwrite | Old bytes from a mapping and `sendfile`, in 89 of 90 rounds with 64 MiB cached, for up to 219 ms |
| The same, and then a local fault on a part in an unavailable group | Old bytes over 30 s later |
| Growth by `ftruncate` or `fallocate` | The old size from `sendfile` and `copy_file_range`, in 8 of 8 cases |

The search for the same mistake found the old size also after `fsync`, after `truncate` by path, on an `O_RDWR` descriptor, and after an overwrite of a third node's unclosed append.

**Causes.** The loss of the lock only started the drop of the pages, and nobody waited for it. That drop is one pass, which stops at the locked page of a stalled READ.
The [refresh at `close`](1640-sizes-of-open-files.md) ran only after a `write` beyond the end, and only for read-only descriptors.

**Fix.** Every change of the contents makes the next `close` or `fsync` refresh the peers, [without a timeout](1952-refreshes-have-no-timeout.md). A truncation that no `close` follows does so itself.
The request has the file's size. Its receiver waits for the drop that is already running, and takes the file's lock only if its kernel's size is smaller.
While a fill is stalled, further drops cover the other pages. That fill pins the lock, so it cannot return older bytes.

| Option | Verdict |
| --- | --- |
| Release the lock only after the drop | On paper: the drop waits for READ and WRITE requests that need that lock. [Entry 1440](1440-old-sizes-and-pages-without-a-request.md) met that deadlock in each append. |
| Also count growth in `CommitUpdate`, as the finding suggested | Not enough: the closer need not be the node that extended the file. |
| Synchronize the reader's inode at each refresh | On paper: each `fsync` of an overwrite would take X from the writer. |
| An empty `FUSE_NOTIFY_STORE` for the size, which [entry 1820](1820-refresh-at-each-append.md) left untried | Impossible: `fuse_write_update_attr` raises the size only if `written > 0`. |

Two mistakes were caught in the design. A skipped fill must mark its pages as cached again, or the next change relies on the blocked drop.
And a refresh must wait for a local truncation that is itself waiting for peers, because the reply to that truncation would restore the earlier size.

The first version also waited in each `open` with `O_TRUNC`, on the wrong guess that its SETATTR names the handle. Independent, model-run testing found stalls of 1 s beside followers on two nodes.
That request equals the one of `truncate` to size 0, so both now leave the wait to the `close` if the node has a writable handle.

**Tests.** `test_open_readers.py`, of which 40 of 43 cases fail with release 0.3.0, and `ReaderRefreshTest`. The kernel model's page locks make its waits deterministic.

**Cost,** counted and not timed:

| Call | Before | Now |
| --- | --- | --- |
| Publish of a new file | No message | No message |
| `close` or `fsync` of a changed, existing file that no peer has open | One query of the master, for a `close` after growth | One query beside the flush, and none again while the node keeps X |
| The same, if N peers have it open | N calls, for a `close` after growth | N calls, and the slowest peer's drop. So an `fsync` per line of a log that 600 nodes keep open costs 599 calls. |
| `truncate` by path | Nothing | The query, after the commit, and those calls |

A peer's stalled fill stalls the `close` of a file that has grown, because the kernel waits for that page when its size changes.
A `truncate` by path that extends a file takes 1 s if its own node and a peer both read that file, by reading: its node keeps the lock until the call has ended or that timeout.

**What remains.** A `write` that no `close` or `fsync` has followed still leaves the old size for about 1 s (`test_stale_size.py`, an expected failure). Entries 1440 and 1820 have the failed attempts.
