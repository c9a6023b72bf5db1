# A lock's release dropped buffered data after 10 minutes of full disks

**Found by** [entry 1281](1281-accepted-data-waits-for-space.md), which chose that timeout. Mapped stores to a file of a snapshot took the same path.

**Cause.** A peer's `stat` revokes the writer's lock, whose release must commit the buffer. After 10 minutes without space it dropped the data, so that a peer's `rm` could continue.

**Fix.** The release waits without a timeout.

**What failed.** That alone was a deadlock. The peer's `unlink` of the file kept its directory pinned, so no other file there could be removed to free space: the test's second `unlink` did not return in 10 minutes.
A call that waits for a lock now drops its pins after 1 to 2 minutes, as it does after 250 ms beside an unavailable group, and starts again once it has the lock.

**Cost.** A peer's call on that file, its removal included, waits until another file is removed or a disk is added. The revoke does not tell the holder that it is for a removal.

**What remains.** An unlinked file's buffer is still dropped after 10 minutes, with `ENOSPC` for each later call. Its stored blocks are freed only after its last `close`, which waits for the commit.
That `close` would have to return without a commit, and the last release drop the buffer if no peer has the file open. I did not build that.

**Tests.** `ExhaustedDisksTest.LockReleaseKeepsDataWithoutTimeout`. `PeerCanRemove*` and `EveryLaterCall*` asserted the drop, and are now expected failures for the two remaining cases.
