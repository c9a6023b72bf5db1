# A failed refresh of a moved directory spoiled later ones

**Problem.** `LookupPolicy` keeps a thread's failed attempt to move an entry until the thread sends a request that no path walk sends. Until then, the thread gets aliases, because a second failure would reach the caller.
The node's workers, which [refresh](1420-refresh-of-peers.md) the kernel after a peer's `rename`, sent only lookups and GETATTRs. So after one failure, `getcwd` and `..` kept the old parent of each directory that this worker refreshed, until it had been idle for 5 s.

It was suspected from reading. A test on real mounts then failed at its third move. The kernel model cannot show it, because it starts a new thread for each refresh.

| Option | Verdict |
| --- | --- |
| Reset the thread's state when the work completes | On paper: the worker can have started its next walk before the event loop sees the completion. |
| `statfs` before each walk | Built, and passed 30 runs. On a nearly full cluster it surveys all disks, and every refreshed node would do so. |
| `listxattr` of the root before each walk | Chosen. It needs only the root's lock, like the walk. The test passed 45 runs, three at once. |

**A second suspicion was no bug.** A caller's thread keeps `may_be_in_retry` across calls that only walk paths. By reading, each use then selects the reply for a call without a retry: an alias, a wait for the entry's timeout,
or the last attributes of a freed directory. The node cannot tell such a call from the retry. The [known issues](../docs/known-issues.md) list the effects of an alias.
