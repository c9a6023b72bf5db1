# A restart without root exposed the local directory

**Found by.** An independent test of the documented limits.

**Symptom.** A loop closed 125 to 401 files in the local directory during three restarts.

**Cause.** `fusermount3` cannot mount on a dead mount, so the node unmounted first.

**Fix.** Mode 0 on the directory does not help, because `fusermount3` needs the same permissions as a create. Instead
the node puts a second dead mount on a sibling directory, exchanges the two directories, remounts the original under the
temporary name, and exchanges them again. The kernel renames a mount point only for a caller in whose mount namespace it
is none, so a child does that from a new user namespace. The node aborts the old connection through `/sys/fs/fuse`, not
by unmounting.

**Cost.** Without user namespaces or write permission on the parent, the start fails and names `wutong umount`.

**Test.** `tests/reproductions/known_k8_unprivileged_restart_loses_files.py`.
