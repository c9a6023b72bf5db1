# A node that is killed with its watchdog can leave a hung mount (not fixed)

**Found by.** An independent test of the known issues. Its script later passed without a fix, and failed again in every run on a loaded machine.

**Symptom.** After `SIGKILL` to all of a node's processes, the node stays a zombie and calls on its mount hang. The [runbook](../docs/runbooks.md#node-that-does-not-exit) ends that.

**Cause.** A thread waits uninterruptibly for a page in `fuse_reverse_inval_inode`. Its `writev` holds a descriptor of the connection, so `fuse_dev_release`
never aborts the READ that has locked the page, and no process is left to answer it.

| Option, none built | Why not |
| --- | --- |
| Notifications from a child process | The node exits and systemd restarts it, but the mount hangs until then. |
| A watchdog that is no descendant of the node | `systemctl kill` and `pkill` still reach it. |
| Dropping pages by an `open` from a thread without the connection | Its permission check sends a GETATTR, which takes back the lock that the drop is to release. |
| `FUSE_REQUEST_TIMEOUT` | It would also abort a mount that stalls, or has a waiter for a file lock. |

**Test.** `known_k19_killed_node_leaves_hung_mount.py` is expected to fail.
