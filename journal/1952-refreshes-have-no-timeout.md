# A refresh of a peer's kernel gave up too easily

**Found by** independent, model-run reading of the known issues, and as a lead from a recorded load.

**How it showed.** After a peer's `rename`, `chown` or `close` had returned, a node could still give the old parent for `..`, a false `EPERM`, or the old size. A peer's `chgrp` refreshed nobody, so `fchmod` silently cleared the set-group-id bit.

**Causes.** The [refresh](1420-refresh-of-peers.md) counted as done in each of these cases:

- The receiver needed over 1 s, or the call failed or took 2 s.
- The receiver needed over 20 ms while any of its own calls waited for a peer, even a `close`.
- The lock's master did not answer, or its list of holders was incomplete after a failover.

**Fix.** The sender repeats the query and the call until the receiver answers or has no live incarnation. While the master lacks a node's report, that node counts as a holder, as it already did for `fsync`.
A change of the group refreshes like one of the owner.

The receiver gives up only where a cycle is possible. A cycle needs calls that hold a kernel lock which a refresh needs:

| Waiting call | Holds | Can block |
| --- | --- | --- |
| `close` | Nothing | Nothing |
| `fsync`; `chown` of a file | The inode's lock | No refresh of a file: neither the drop nor `statx` takes it, and a thread that waits for it does not count as a reader |
| `truncate` | That lock; the kernel also holds write-backs and discards sizes | The refresh of the same file |
| `rename` or `chown` of a directory | Directories' locks, and the mount's rename lock | The lookup of any path |

The sender says whether its call is one of the last two kinds. The receiver gives up only if it also has a waiting call of that kind, after 1 s or 20 ms.

**What remains.** Two nodes that each move a directory whose name the other has cached can still return before the other's lookup. Neither kernel can move an entry until its own `rename` has returned, so one of them must return first.

| Option | Verdict, on paper |
| --- | --- |
| Only the node with the lower id gives up | It halves the cases, and lets renames wait in chains. |
| Refuse one rename with `ESTALE` before its commit | The kernel repeats a call once, so a second conflict would fail it. |
| Hold the GETATTR before `..` | It covers neither `getcwd` nor mounts, and its caller can hold a lock that the lookup needs. |

A node that caches the name only between the sender's query and its commit is not called either.

**Tests.** `PendingMoveTest.RenameWaitsForSlowRefresh`, `ReaderRefreshTest.CloseWaitsAcrossFailureOfLockMaster`, `test_two_nodes_wait_for_each_other` and `test_member_of_new_group_can_set_group_id_bit`.
`RenamesThatWaitForEachOtherReturnAfterRefresh` is the expected failure.

**Cost.** Availability. A paused reader delays the call until its fence instead of 2 s, and a slow one for as long as it needs. So does a peer whose lookup waits behind a stalled call in the same directory.
A waiting `rename` between directories holds its kernel's rename lock meanwhile. A change of the group costs one query of the master.
