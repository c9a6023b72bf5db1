# Bugs of names that stay open

**Found by** the check of contended trees, the partition tests and an independent test of names. These causes come from reading; no fix was built.

| Bug | Cause |
| --- | --- |
| A false `EPERM` after a peer's `chown`, and [false refusals of a racing `rename`](222-tree-linearizability.md) | `setattr_prepare` and `may_delete` refuse from the kernel's copies, without a request. The peer's call would have to wait for a refresh on every node that has the inode. |
| A peer's rename detaches nested mounts | A lookup of the old name must fail its revalidation, and `d_invalidate` then detaches every mount below the entry. |
| An open, unlinked file gives `ESTALE` after a fence | Peers cannot tell a paused node from a dead one. They could free no file while any fenced node may return. |
| A second stalled caller in one directory cannot be killed | It waits in `inode_lock` for the first, and has no request. Only a false error for the first would release it. |
| A crash undoes a change of only `st_ctime` | `IsRedundant` in `fs/inode_update.cc` skips the flush. Removing it would cost one flush per such call. |

**Tests.** `tests/test_changes_by_peers.py`, `tests/test_crashes.py` and `tests/reproductions/names_second_stalled_caller_unkillable.py`, all expected failures. The racing `rename` has none.
