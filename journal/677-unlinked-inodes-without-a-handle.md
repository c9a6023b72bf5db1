# `ESTALE` without a fence

**Found by** an independent test of names.

**Symptom.** An open FIFO, an `O_PATH` descriptor, a bind-mounted file and a working directory gave `ESTALE` 2 s after their names were removed.

**Cause.** The kernel sends no OPEN for these, so the node freed their inodes.

**Fix.** If the kernel has not forgotten an inode 0.3 s after its last unlink, `UnlinkedInodes` opens it. It closes it at the FORGET, or when `/proc` shows no user.
Waiting only for the FORGET would keep the space of any file of which the kernel caches an outdated name.
FIFOs are rare, so each gets that check after any lookup, which also covers a removal by a peer.

**Cost.** A scan of `/proc` for such an inode, and one every 10 s while it is in use. `unlink` frees a file at once only if its own lookup was the kernel's first.

**What remains.** For other inodes, a removal by a peer or by `wutong rm`. Covering a peer's would need a scan on every node that has looked up a deleted file.
`do_dentry_open` returns for `O_PATH` before it calls the file system, so its requests equal those of a `stat`.

**Tests.** `tests/reproductions/names/names_estale_without_fence.py` and `tests/test_unlinked_inodes.py`, with one expected failure.
