# Mappings and `sendfile` showed old bytes and sizes around a restart

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** While a node switched programs, its read-only mappings showed old bytes for up to 92 ms after a peer's `close`.
For 1 s after a restart, a crash or a rejoin, `sendfile` ended at the old size without an error.

**Cause.** A peer refreshes only the members of the cluster. The drain dropped only the pages of `O_RDWR` files, and a node that joined gave the kernel the sizes through the delayed synchronization of any revoke.

**Fix.** The drain drops the pages of every open file. A first pass runs while calls continue, so a large cache does not count against the drain's 1 s.
`OpenFileRefresher` synchronizes each readable file as soon as the node has joined, and the node reports that it is ready only afterwards.

**What failed.** A read that arrives during a drop locks a page, and so blocks the drop. At first only the drain's rounds resolved that. But a round lets every reader continue, and each can block the next drop.
The drain now dispatches only the reads of a file whose drop is running. These are eight restarts each, with 18 processes that read 12 files of 16 MiB, on four shared cores:

| Version | Drain |
| --- | --- |
| 0.3.0, which drops none of these pages | 7 to 16 ms |
| With rounds only | 17 to 699 ms |
| With the reads of running drops | 14 to 40 ms |

**Left.** Until the node has joined and refreshed a file, `sendfile` still ends at its old size, because the kernel sends no request for that.

**Tests.** `test_mapping_waits_during_restart` and `test_sendfile_reaches_size_that_peer_has_set_meanwhile`. No test covers the refresh after a fence, which has no event to wait for.

**Cost.** Readers of mappings wait during a restart, as other callers do. The next process dropped these pages anyway.
