# An automount point stalled the node

**Found by.** An independent test of the package under systemd.

**Symptom.** With `x-systemd.automount`, one `cat` got the node evicted.

**Cause.** The event loop looked up the mount point, and so waited for the mount helper, which waited for the node.

**Fix.** The node refuses a mount point of type `autofs`, and one inside its own mount, from the mount table alone.

**Cost.** None.

**Test.** `tests/reproductions/packaging/package_automount_evicts_node.sh`.
