# A node without root returned zeros that nobody wrote

**Found by** an independent test of the clients. Beside a peer's rewrite with `O_TRUNC`, a `read` returned the old length in zeros.

**Cause.** The fix of entry 403 lowers the kernel's size through `open_by_handle_at`, which needs `CAP_DAC_READ_SEARCH`.

**Fix.** Without it, the node opens the inode through `/proc/TID/fd` of a thread that has opened or read the file.

**Cost.** Such a node lists a reader's descriptors for each refresh.

**What remains.** On such a node, readers that it may not trace.

**Test.** `tests/reproductions/programs_unprivileged_node_reads_zeros.py`.
