# A split write interleaved with a peer's, and a crash left a prefix of an append

**Problem.** The kernel splits a write of over 1 MiB or 256 segments. Without `O_APPEND`, the node gave up the file's lock once a peer had waited
for 1 s, and a fence ended it too. The call's next request then wrote regardless, so the file could have the bytes of neither order.

| Option | Result |
| --- | --- |
| Keep the lock until the call ends | Rejected: the call can wait for the peer, as in a page fault on its source. It does not help across a fence. |
| Refuse a continuation only if the peer changed the call's own range | Not built: an inode has one version, and a checksum of each write would slow every publish. |
| Refuse a continuation after any change by a peer, and keep the 1 s | Rejected: two nodes that write large disjoint ranges would get short writes without a fault. |
| **Refuse it, and keep the lock for up to 30 s while full requests keep arriving** | Chosen. |

The 30 s are below the 60 s for which a write waits for space, which may depend on the waiting peer.

**Cost.** A peer's `stat` or `open` waits for the end of one large write call, as it does for an append. A publish pays one table lookup per request.
The node reads the call's size only after a refusal. So if a fence falls between two adjacent split calls of one thread, and a peer changes the file,
the second call gives `EINTR` once.

## Prefixes of appends

| Case | Fix | Cost |
| --- | --- | --- |
| A `writev` of small segments, whose requests are not full | The node reads the call's size for each append of 256 bytes or more. | One read of `/proc` per such append. One of 300 bytes took 53, 53 and 56 µs, against 27, 21 and 18 µs in the release (alternating runs on a busy machine, with other fixes included). |
| A flush committed an append that had sent no request for 10 s | While a mount is connected, the flush has no timeout, because `AppendCalls` reports the end of each call. Removing it altogether blocked a `close` without a mount forever. | None. |

A synchronous append keeps the issue, because any request can be its last. So does a thread that stalls for 2 s between two requests: it may be waiting
for the flush.

**Tests.** `SplitWriteTest`, `StagedAppendTest.CrashAfterALongStallDuringAFlushLeavesNoneOfIt` and
`test_write_that_stalls_between_requests_is_short_after_peer_write`.
