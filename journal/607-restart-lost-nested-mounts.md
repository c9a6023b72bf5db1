# A restart lost nested mounts and read-only flags

**Found by.** Independent tests of the known issues, and of the package under systemd.

**Symptom.** After a restart, writes to a nested mount's path went into the shared tree. A service with `ReadOnlyPaths` could write, and one with
`ReadWritePaths` kept the dead mount.

**Cause.** A new mount propagates with the node's flags and without children, and an unmount does not propagate to a copy that has children.

**Fix.** The node reads each namespace's flags and nested mounts from its mount table. It assembles that tree on the new mount in a private namespace, and
attaches it in one step, so no caller sees a part of it.

A nested mount of another file system gets a dead placeholder, and is still lost. No path leads to it through a dead mount. A bind mount in the runtime directory
could keep it across an orderly stop, but would keep it busy if the node never returns, and `rm -r` of that directory would delete its files.

**Cost.** A mount with nested mounts gives `ENOTCONN`, instead of stalling, until the node has joined. A rebuilt namespace receives no later mounts of the
host there. Namespaces of other user namespaces, and nodes without root, behave as before.

**Test.** `tests/test_mount_views.py`, `tests/reproductions/known_k29_restart_loses_nested_mount.py`,
`tests/reproductions/package_restart_breaks_sandboxed_services.py`.
