# Bugs of names that stay open

**Found by** the check of contended trees, the partition tests and an independent test of names. The options below were judged from the source of Linux 6.1; none was built.

| Bug | Cause | Why no option is a fix |
| --- | --- | --- |
| A false `EPERM` after a peer's `chown` | `fuse_do_setattr` calls `setattr_prepare` on the kernel's copy, before any request. | Only a mount without `default_permissions` skips that, and it checks no permission on a cached name. If the `chown` waited for a refresh on every node, each refresh would wait for the lock that the `chown` holds, or show an owner that is not yet committed. |
| [False refusals of a racing `rename`](222-tree-linearizability.md) | `may_delete` and `vfs_rename` decide from two lookups, and `retry_estale` allows one repetition. | Holding both names' locks from the first lookup needs a timeout, because no request need follow. |
| A peer's rename detaches nested mounts | A lookup of the old name must fail its revalidation, and `d_invalidate` then detaches every mount below the entry. | `fuse_dentry_revalidate` keeps the entry only after success, `EINTR` or `ENOMEM`, each a wrong answer. Moving the entry first does not help, since the caller already holds it. |
| An open, unlinked file gives `ESTALE` after a fence | The fence ends the lock that keeps the file. | Peers cannot tell a paused node from a dead one. They could free no file while any fenced node may return, so one dead machine would fill the cluster. |
| A second stalled caller in one directory cannot be killed | `open_last_lookups` and `filename_create` wait uninterruptibly in `inode_lock` for the first, and send no request. | Only a reply to the first releases the lock. `ESTALE` does so once, and `fuse_dev_do_write` refuses the codes that would restart the call. |

**Tests.** `tests/test_changes_by_peers.py`, `NameRetryTest.RetriedExchangeSeesNamesOfOneMoment` and `tests/reproductions/names/names_second_stalled_caller_unkillable.py`, all expected failures.
