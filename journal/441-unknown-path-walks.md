# `connect` detached a nested mount

**Found by** an independent test of clients.

**Symptom.** A node renamed a directory and mounted a tmpfs on it, and a peer changed its owner. The next `connect` below it detached the mount.

**Cause.** After a local rename, the directory's record kept its old name, so the next lookup took the new one for a peer's change. A system call
that the node does not know may be a rename, and so got an alias, which makes the kernel drop the entry.

**Fix.** A local rename updates the record. `connect`, `open_tree` and the other calls that only walk a path are known as such.

**Cost.** None.

**Tests.** In `tests/reproductions`: `clients_connect_detaches_nested_mount.py` and `clients_open_tree_mounts_unreadable_file.py`.
