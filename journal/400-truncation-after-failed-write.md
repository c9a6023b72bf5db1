# A failed asynchronous write truncated a peer's data

**Found by** an independent test of the data path. A peer appended 1 MiB and closed the file. An io_uring or AIO append on another
node then failed with `ENOSPC` or `EIO`, and the peer's bytes were gone. On Linux 6.1, an `O_DIRECT` write did the same.

**Cause.** After a failed write beyond its cached size, the kernel's `fuse_direct_IO` truncates the file to that size. The node
executed the request, which equals that of `ftruncate`.

**Fix.** The kernel holds the inode lock across both requests. So the node suspects only a truncation through a handle that directly
follows the same thread's failed write, to a size that the kernel may have had. It executes that one only if `/proc/TID/syscall` shows
`ftruncate`. Ignoring it always would turn a program's own cleanup into a false success. `FUSE_ASYNC_DIO` is off, so that each write
has a thread that waits for it under the inode lock.

**Cost.** `io_submit` blocks until its requests are complete. Where the call cannot be read, a real `ftruncate` that meets all
conditions and would change the size fails once with `EIO`.

**Tests.** `tests/reproductions/data_failed_async_write_truncates_peer_data.py`, `tests/test_failed_writes.py`.
