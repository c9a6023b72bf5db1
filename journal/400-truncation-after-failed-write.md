# A failed asynchronous write truncated a peer's data

**Found by** an independent test of the data path. A peer appended 1 MiB and closed the file. An io_uring or AIO append on another
node then failed with `ENOSPC` or `EIO`, and the peer's bytes were gone. On Linux 6.1, an `O_DIRECT` write did the same.

**Cause.** After a failed write beyond its cached size, the kernel's `fuse_direct_IO` truncates the file to that size. The node
executed the request, which equals that of `ftruncate`.

**Fix.** The node suspects each truncation through a handle to a size that the kernel may have had. It executes that one if
`/proc/TID/syscall` shows `ftruncate`, or shows nothing and no WRITE has just failed. A first version looked only after a failed WRITE;
an independent check lost data with a write that failed with `EFAULT` before its first request.
 Ignoring it always would turn a program's own cleanup into a false success. `FUSE_ASYNC_DIO` is off, so that each write
has a thread that waits for it under the inode lock.

**Cost.** `io_submit` blocks until its requests are complete. An `ftruncate` to an outdated size fails with `EIO` if it comes from io_uring and the node may not read `/proc/TID/stack`,
or follows a failed write where the call cannot be read.

**Tests.** `tests/reproductions/writes/data_failed_async_write_truncates_peer_data.py`, `tests/test_failed_writes.py`.
`files_unsent_async_write_truncates_peer_data.py` and `changes_io_uring_ftruncate_fails_with_eio.py` show the faults of earlier versions.
`test_untraceable_ftruncate_after_failed_write_takes_effect` is an expected failure.
