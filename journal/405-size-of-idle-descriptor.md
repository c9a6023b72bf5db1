# An idle descriptor kept an old size for ever

**Found by** an independent test of the data path. Seconds after a peer's append, AIO and io_uring reads, `sendfile` and
`copy_file_range` ended at the old size.

**Cause.** `fuse_direct_IO` and `fuse_splice_read` use the kernel's size without a request, so an invalidation does not reach them.

**Fix, in part.** One second after a file with a readable handle has lost its lock, the node takes the lock again and synchronizes the
inode. Within that second the old size remains, because such a call sends nothing that the node could hold.

Synchronizing without the delay still failed `tests/test_stale_size.py` in 5 of 5 runs.
Two complete fixes were examined and not built. Raising the kernel's size before the lock is released would make every such call send a request, but
`sendfile` would return the padding of the last page until that is dropped, and the drop can wait for a fill that needs the lock. Making the writer's
`close` wait until every node that has the file open has synchronized it would let one paused or starved reader stall each `close`.

**Cost.** Each node that has a changing file open takes its lock from the writer once per second.

**Tests.** `data_async_read_misses_peer_append.py` and `data_copy_file_range_stops_at_old_size.py` in `tests/reproductions`.
