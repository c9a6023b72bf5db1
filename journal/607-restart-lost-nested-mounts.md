# A restart lost nested mounts and read-only flags (not fixed)

**Found by.** Independent tests of the known issues, and of the package under systemd.

**Symptom.** After a restart, writes to a nested mount's path went into the shared tree. A service with `ReadOnlyPaths` could write, and one with
`ReadWritePaths` kept the dead mount.

**Cause.** A new mount propagates with the node's flags and without children, and an unmount does not propagate to a copy that has children.

**Attempt,** in commit 7880624. The node reads each namespace's flags and nested mounts from its mount table. It assembles that tree on the new mount in a private namespace, and
attaches it in one step, so no caller sees a part of it.

A nested mount of another file system gets a dead placeholder, and is still lost. No path leads to it through a dead mount. A bind mount in the runtime directory
could keep it across an orderly stop, but would keep it busy if the node never returns, and `rm -r` of that directory would delete its files.

**Why it is reverted.** An independent test showed that a node with a nested mount, if killed before it had joined, never exited: the thread that
assembles the tree waited for the node's own reply, and kept `/dev/fuse` open. That thread needs its own descriptor table. A stop before the join also left
a service's mount dead, and each restart added mounts to its namespace.

**Test.** `known_k29_restart_loses_nested_mount.py` and `package_restart_breaks_sandboxed_services.py` in `tests/reproductions` are expected to fail.
`recovery_killed_node_with_nested_mount_never_exits.py` must keep passing.
