# Review of the kernel cache code and of the changed tests

## Faults in `src/fuse`

Each was found by reading. The unit tests of the first three failed before their fixes. On real mounts, the first left a lock held in one of
two runs before its fix, and in none of nine after it.

| Fault | Fix |
| --- | --- |
| An unmount left queued and finished notifications incomplete. A write or a lock that waited for one kept its handle, so the file's locks and buffered writes stayed until the node stopped. | `Disconnect` completes every batch. |
| Eight invalidations of names could occupy all notifier threads, each blocked behind a lookup that waited for a refresh or a page invalidation in the same queue. | Two more threads never take names. |
| A watched file got timeouts again once the kernel had forgotten its inode. The next grace period skipped the scan, and so missed readers that sent no request. | The watch alone decides, with or without a record. |
| Files that began a grace period together each scanned `/proc`, in turn. | They share a scan: 2 for 100 files. |
| A `GETATTR` on an alias refreshed the directory's original node. | It refreshes the node of the request. |

`InodeTracker` is now three classes: the bounded `InodeRecordTable`, `PageTracker` for pages and their padding, and `InodeTracker` for attributes.

## Saturated links

`SaturatedLinksFenceNoNode` had an assertion that depended on the schedule. The table counts the seeds, of 12, on which a node was fenced
while readers read 64 MiB through links of 16 MiB/s.

| Readers | No window | `bulk_read_window` only | `send_window` only | Both |
| --- | --- | --- | --- | --- |
| 40 | 6 | 4 | 0 | 0 |
| 60 | 12 | | 3 | 3 |
| 60, after 200 ms of idle time | 12 | | | 0 |

- One block for each of 40 readers is 2.5 s of a link, close to the delay that causes a fence. The test without the rules now has 60 readers,
  and the same runs must fence no node with the rules.
- `bulk_read_window` does not suffice, so the assertion that it did was wrong, and stays removed. No scenario shows that the rule is needed
  beside `send_window`. `ReadWindowTest` now covers its logic.
- The three failures with both windows are a limit. The scenario caps the links just after the write. In the seed that was traced, the
  writer's send window still followed the uncapped rate, and it queued 55 MiB at once. Limiting the window to a multiple of the bytes
  recently in flight should prevent that; it was not built, because its cost on fast links is unmeasured.

## Other changed tests

| Change | Verdict |
| --- | --- |
| `FuzzRequests` reports its last request | Equivalent. It sends the same requests; the result only shows that some are accepted and some refused. |
| The oversized administrative request | Stricter. Root's limit is now 512 KiB, and an ordinary user's 8 KiB is tested too. |
| `RequestForNodeConfirmsMove` waits 1 s | Required by the fix for retries from inside the directory. A new test keeps the immediate confirmation by other requests. |
| `DroppingPaddedPageWaitsForKernel` | Its replacement asserts the same wait, and then the wait for readers. |
| The woken node | Stricter. All three kinds of write must be rejected, and it must fail without `fencing`. |
