# A view stays dead if it would lose a restriction

**Problem.** Two cases gave a sandbox write access after a restart: [a crash detached its nested mount](947-lookup-at-exit-detaches-nested-mount.md), or
[its user could undo the node's copy of a locked restriction](981-restart-unlocks-sandbox-mounts.md). Only a mount that survives its node can keep such a view working. Until then it gives `ENOTCONN`.

## Detached nested mounts

| Option | Result |
| --- | --- |
| After every crash, mount without propagation | Every service with `PrivateTmp` would lose the mount, although the manual promises otherwise. |
| Scan the namespaces periodically | It costs CPU without a fault, and misses a sandbox that started since. |
| Fail every lookup with `ENOMEM` or `EINTR` | Unrelated calls get a false error, and a late lookup still finds the connection ended. |
| Record the nested mounts before any lookup fails | Chosen. |

The watchdog now keeps the node's own `/dev/fuse` descriptor, so the node's death ends no request. It scans the views, saves their nested mounts, and only then closes that descriptor. An orderly stop does the same.
The next mount covers each view that has fewer with a dead placeholder. The host's own losses become pending mounts. If the watchdog was killed too, or the scan took over 2 s, there is no record, and every sandbox stays dead.

A first version let a quick restart read the record before the watchdog had saved it, which disabled every view under load. The next mount now waits for the watchdog's lock on that file.

A scan can wait for an `execve` that waits for a FLUSH, so all requests but lookups are failed meanwhile. The scan delays the report of a crash; that was not measured.
Before Linux 6.11 namespace ids are reused, so a sandbox that starts while the node is down can be disabled needlessly.

## Locked restrictions

Only propagation and the creation of a user namespace lock a mount, so any cover of the node can be unmounted. The node therefore makes the view's parent mount private, recursively, before it changes anything, and the new mount never arrives.
That container then receives no other mount under that parent either. A first version was not recursive, and failed if another file system was mounted beneath the mount, at the same path. Removing the new mount afterwards would leave a moment in which the user can open it.
A flag that the container has set itself is not locked, and its view still works. The node tells the two apart by clearing the flag on a clone.

**What remains.** If the node and its watchdog are killed together, a detached nested mount of the host gets no placeholder.

**Tests.** `tests/test_mount_views.py`, and the two `sandbox_*` reproductions.
