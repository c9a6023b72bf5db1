# A file handle gave `ESTALE`

**Found by** an independent test of clients.

**Symptom.** `open_by_handle_at` failed for an existing file once the kernel had evicted its inode.

**Cause.** The node did not negotiate `FUSE_EXPORT_SUPPORT`, so `fuse_get_dentry` searched only the kernel's cache.

**Fix.** The node answers the lookup of `.` in any inode, after checking that the number is in the region of inodes. For a directory it first walks the current path,
so that the kernel never has one without an entry. The node's own refreshes still find only cached inodes.

**Cost.** One request when the node refreshes an inode that the kernel has evicted.

**What remains.** Inodes of disk format 1, whose numbers look like those of buckets, and aliases. No NFS server was tried.

**Tests.** `tests/test_file_handles.py` and `tests/reproductions/names/clients_file_handle_is_stale.py`.
