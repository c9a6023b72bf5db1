# A crash left a prefix of a large append

**Found by** an independent test of the known limits.

**Symptom.** A node was killed during one `write` of 128 MiB with `O_APPEND`. The file kept about half of it, and a peer's next record followed that half.

**Cause.** Each transaction raised the size, and a call can exceed both a transaction and the write buffers.

**Fix.** A transaction that may end within an append maps its data beyond the size, up to `Inode::staged_end`. The writer keeps the last bytes in its buffer,
and their commit raises the size. `Inode::staging_id` tells the writer, also after a fence, that the data is its own. Any other writer frees it first.

**Cost.** Two added fields of the inode, used from feature level 2. A read of `/proc` for each append whose first request is full.
 After a crash, the staged blocks stay allocated until the file is changed or removed.
A synchronous append still raises the size with each request, because no request says that it is the last.

For a flush during the call, see 845.

**Tests.** An append whose size the node cannot read, or a `writev` of small segments, is not staged (751). `StagedAppendTest`, `tests/reproductions/writes/known_k9_crash_leaves_partial_append.py`.
