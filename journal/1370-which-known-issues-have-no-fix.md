# Which known issues have no fix

**Problem.** The README listed 81 known issues in three tables, without separating bugs from limits. An earlier analysis had declared a number of them impossible to fix.
A model that wrote none of the code checked each claim. **Nothing was built or run, so each possible fix below is untested.**

**Criterion.** A case is a limit only if every fix that was found breaks another promise or slows every publish. "The kernel sends no request" does not suffice where the node could act earlier.
Seven claims fail that test, and [known issues](../docs/known-issues.md) lists them as open bugs.

The source is Debian's `linux-source-6.12`, version 6.12.124. No other version was read, except one excerpt as stated.

## Claims that fail

| Case | Claim | Checked in | Why it fails, and a possible fix |
| --- | --- | --- | --- |
| Old size in `sendfile`, AIO and `copy_file_range` | They read the cached size. | Source: `filemap_splice_read`, `fuse_direct_IO`, and the checks of `copy_file_range` | True, but a cost and no impossibility. A peer's append could wait until each node that has the file open has synchronized its size. Followers would slow their writer. |
| `fchmod` after a peer's `chown` | It is refused before any request. | Source: `setattr_prepare` in `fuse_do_setattr` | True, but the `chown` could wait until those nodes have refreshed the owner with `statx`. Only a `chown` of an open file pays. |
| `..` and `getcwd` after a peer's move | Neither sends a request. | Source: `may_lookup`, `follow_dotdot`, `getcwd` | The search permission is checked before `..` is followed, so the node can hold that GETATTR until it has moved the entry. For `getcwd`, the peer's `rename` must wait for that move. On a paused node, `getcwd` remains a limit. |
| A peer's rename detaches mounts | `d_invalidate` detaches them. | Source: `d_invalidate`, `d_splice_alias`, `__d_unalias` | Only if the old name is revalidated first. A lookup of the new name moves the entry without a check for mounts, and the node already does that for working directories. A race with the two try-locks would remain. |
| Old pages behind a dirty one | Each dirty page blocks its dropper. | Source: `invalidate_inode_pages2_range`, `fuse_launder_folio`, `fuse_reverse_inval_inode` | True, but the notification takes a range. Further threads can drop the other ranges. Each dirty page blocks at least one, so this covers only a bounded number. |
| Old pages after `umount -f` | The notification gives `EINVAL`. | Source: `fuse_file_mmap`. The refusal is not in `fuse_notify` of 6.12, and was seen in an excerpt of a later `dev.c`. | A private `mmap` of a `FOPEN_DIRECT_IO` descriptor drops all pages, without a request or a connection. The node would need such a descriptor for each file that stays open. |
| The orphan of a former holder | [Entry 650](650-inherited-lock-descriptors.md) proves it. | Argument only | That proof concerns servers. An orphan's ancestry is lost from `/proc`, but the fork events of the process connector have it, and a node is now root. The node would handle every fork of its machine while a lock is held. |

## Claims that hold, checked in the source

| Case | Evidence | Qualification |
| --- | --- | --- |
| Pinned pages are dropped | `invalidate_complete_folio2` checks no reference count. `fuse_change_attributes_i`, `fuse_file_mmap` and `fuse_direct_io` reach it. | It depends on the cache modes. `FUSE_EXPLICIT_INVAL_DATA` excludes `FUSE_AUTO_INVAL_DATA`, without which a cached `read` checks no attributes. Without `FOPEN_DIRECT_IO`, the limits of kernels before 6.6 apply. |
| Offset after an append | `IOCB_APPEND` takes `i_size`, and a reply can only advance the offset by at most the count. | The first fix above would also cover appends that do not overlap in time. |
| Prefix of a synchronous append | The loop of `fuse_direct_io` ends after any request if a page or an allocation fails. | Knowing the call's size does not help. |
| io_uring gives `EAGAIN` | `fuse_write_flags` omits `IOCB_APPEND`. | |
| `EINTR` and `SIGBUS` beside a resize | `FUSE_I_SIZE_UNSTABLE` in `fuse_perform_write`, `fuse_read_update_size` and `fuse_change_attributes_i` | The same bit in a truncation was not read. |
| `ENODEV` | `fuse_file_mmap` without `direct_io_allow_mmap` | |
| `flock` on a directory or its alias | `fuse_dir_operations` has no `flock`, so the call uses `locks_lock_file_wait`. | |
| False `EACCES`, `EBUSY` and `EPERM` | `__d_unalias` only tries its locks; `vfs_rename` checks permission by itself; `vfs_rmdir` marks the inode that it looked up as dead; a retry sets `LOOKUP_REVAL`. | The individual races were not traced. |
| A complete file is listed | `fuse_flush` has no flag for the last `close`. `fuse_file_release` waits only with `auto_submounts`. | |
| A killed mapper is omitted | `fuse_page_mkwrite` sends nothing, and `S_NOCMTIME` is set. | |
| Writable view after `umount(8)` | `propagate_one` copies the source mount. | The propagation of the unmount was not read. |
| The kernel's part of a paused guest | `fuse_dentry_revalidate` and `fuse_permission` compare jiffies. | Guests could get no timeouts, at one request per path component. Mapped pages would stay old. |
| Zombie after three kills | `fuse_dev_release` aborts at the last close, and `request_wait_answer` ends in an uninterruptible wait. | |
| A starved caller delays others | `fuse_dentry_revalidate` applies the reply in the caller. | |
| A mapped rename stalls others | `lock_rename` takes `s_vfs_rename_mutex`. | An earlier background write-back would shorten the stall. |
| A second caller cannot be killed | An `open` with `O_CREAT` calls `inode_lock`. | |

## Claims that hold, by argument only

| Case | Why | Qualification |
| --- | --- | --- |
| Both replicas are restored | No surviving state differs from a power loss before the write. | A third durable witness is a third replica. |
| A machine is restored with its memory | The same | The bound of 2 s was not checked against the code. |
| Wrong takeover | Silence does not distinguish a destroyed controller from an unreachable one. | Power control would, but it is outside the product. |
| A paused guest without a host clock | Its state equals that without a pause. | A round trip before every answer would cover all that reaches the node. |
| The only copy of a log record is corrupt | [Entry 707](707-corrupt-unacknowledged-write.md) gives two executions with equal disks. | The second damages both replicas, which exceeds the assumptions. The stop prefers a stall to a silent loss there. A second round per commit would separate them. |
| A server acts for a former holder | Entry 650 | |
| A peer removes a lock file that its creator's node no longer caches | Unrelated writes must survive a fence. | |
| A peer overwrites the program of a fenced node | A dead node must not block writers. | |
| A store races with a hole punch; asynchronous zeros before 6.6 | The node receives only the page's contents. | The node's handling was not read. |

**Not checked at all:** the measured durations, the behaviour of Linux 6.1 and 7.3, and the comparisons with NFS, CephFS and tmpfs.
The limits of join tokens, removed keys and unsaved epochs were not among the claims; the page takes them from the manual and earlier entries.
