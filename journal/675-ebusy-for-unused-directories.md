# Contended renames failed with `EBUSY`

**Found by** an independent test of recent changes. [An earlier fix](438-live-directory-marked-as-removed.md) caused it.

**Symptom.** Six processes on three nodes made, renamed and removed directories of three names, and some calls gave `EBUSY`.

**Cause.** The kernel's only retry failed whenever the directory that it had looked up existed elsewhere. Success marks that kernel inode as removed, which harms only its users.

**Fix.** The node holds back opens and attributes of that kernel inode, and looks in `/proc` for descriptors, working directories and bind mounts in or below it.
If there is none, the change proceeds. A call that had already reached the inode gets `ESTALE`, and the kernel repeats it.

**Rejected.** A private alias for the retry's lookup would detach the mounts below a directory that is then not removed. Holding the name's locks from the lookup needs a timeout, which a pause defeats.

**Cost.** One scan of `/proc` in that race.

**What remains.** `EBUSY` if the directory is in use, or if the node cannot see all callers and bind mounts. `vfs_rmdir` and `vfs_rename` set `S_DEAD` after any successful reply.

**Tests.** `NameRetryTest.LastRemovalSucceedsUnlessLookedUpDirectoryIsOpen` and `tests/reproductions/changes_contended_rename_fails_with_ebusy.py`. The tree model no longer accepts `EBUSY`.
