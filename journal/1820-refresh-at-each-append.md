# A refresh at each append, and the cost of the refresh at `close`

**Problem.** `sendfile` and asynchronous reads stop at the old size for about 1 s while the appending peer keeps the file open.
[Entry 1640](1640-sizes-of-open-files.md) rejected a refresh at each `write` on paper. It is now built: see the commit
"Try a refresh of the peers' sizes after each append", which the next one reverts.

Figures are from single runs on four cores of a loaded machine with Linux 7.3, with three nodes and disks on tmpfs. Times are the mean of a `write` of 50 bytes.

| | Without | At most 10 refreshes/s, in bursts of 16 | Every append |
| --- | --- | --- | --- |
| New file without a reader, as in a publish, µs | 20 | 17 | 22 |
| Existing file without a reader, µs | 26 | 26 | 136 |
| Beside an idle reader, µs | 26 | 27 | 1,107 |
| Short `sendfile` calls at 8 appends/s | 25 of 25 | 0 | 0 |
| At 100 appends/s | 200 of 200 | 162 | 0 |
| Without a pause | 1,000 of 1,000 | 983 | 0 |
| Calls per append to a log that 32 nodes keep open | 0 | 31 | not run |
| Median of that append, ms | 0.9 | 2.9 | not run |

A publish pays nothing. Neither variant was kept:

- **Neither covers a write of 256 bytes or more.** The kernel may have split such a call, so the node keeps the file's lock until it has proof that the call has ended.
  The reader's refresh needs that lock. A version that refreshed after those writes too did not finish 1,024 appends of 8 KiB in 100 s, with or without the rate limit.
  By reading, each waits for a timeout, because the proof cannot come before the reply. So output that `stdio` buffers would still be missed.
- The rate limit makes the answer depend on the writer's speed. A program could rely on it no more than today.
- A log that 600 nodes keep open would cost 599 calls per line.

Not built: an empty `FUSE_NOTIFY_STORE` raises the kernel's size without the file's lock, which would cover large writes for one round trip, about 120 µs here.
But the kernel's size would then be ahead of the log, and a cached last page needs a grace period first. That changes the third invariant of the kernel's caches, and still needs a list of the readers.

## The `close` of a grown file

It calls each node that holds OPEN, because the lock does not tell readers from writers. Calls are `rpc_method_87_requests_total`, summed over real nodes that all have the file open.

| Nodes | Calls per `close` | Median with read-only descriptors, ms | The closer's first such `close`, ms | All append and close in turn: calls; s |
| --- | --- | --- | --- | --- |
| 32 | 31 | 14 | 30 | 833; 0.6 |
| 200 | 199 | 86 | 255 | 21,837; 24 |

So the end of a job whose N nodes share one log costs about N²/2 calls, or 180,000 at 600 nodes. The first `close` is probably slower because it connects to every node.
A child process that inherits the descriptor also closes it, so it pays the same after each growth.

A fix needs a right that only readers hold, and all eight bits of `LockRights` are taken. A limit on the number of calls would bring back the old size after a `close`.
One log per node avoids the cost.
