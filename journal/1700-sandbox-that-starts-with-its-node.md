# A sandbox that starts with its node got a writable view

**Symptom.** `paths_sandbox_started_during_restart_is_writable.py` failed once in CI. With three sandboxes starting at a time, and four copies on four cores, 2 of 100 rounds had one writable view.

**Wrong guesses.** The watchdog's tracking of nested mounts and its interval were suspected, because they were new. They play no part: the failing sandbox had one mount, the new one, so the unmount had reached it.

**Cause.** The node covered its own dead mount, so that a namespace created during the scan would inherit the cover. It then had to detach the cover and the dead mount in two calls.
A sandbox that was created and remounted between those had no cover, and no scan had seen it. With `strace` delaying each `umount2`, the old code failed at the first attempt.

| Option | Verdict |
| --- | --- |
| Detach both in one call | `umount2` always resolves to the topmost mount. |
| Propagate no unmount, and detach each view's dead mount | A rootless container's inherited mount is locked, so all of those would stay dead. |
| Make the new mount private for the duration, and start the unmount from an earlier copy of the namespace | Chosen. A later namespace cannot receive the unmount. `MOVE_MOUNT_SET_GROUP` then restores the propagation. |

Afterwards 0 of 100 rounds failed. A namespace that is created between the node's own unmount and the next call has a private copy, which misses later nested mounts of the host.
Before Linux 6.5 the old window remains, because the node has no descriptor of the lower dead mount.

A second window was found by reading, and not reproduced: a remount that waits for `namespace_sem` could take effect after the node had probed the dead mount. The node now queues behind it first.

## Namespaces without a process

[The first fix](1500-remaining-omissions-and-double-kills.md) held a descriptor of every listed namespace until the end of the scan, and failed with four copies of that reproduction at once.
The scan now keeps only the namespaces that have a view, and uses `NS_MNT_GET_NEXT` again. The 100 rounds above had it, with four copies at once. That supports the guess that concurrent scans kept each other's ended namespaces alive.

## `Invalid argument` for an absent `map-next`

`strace` shows that this `open` gives `ENOENT`. `MakeSystemError` took a `std::string`, so each path was copied before `errno` was read, and nothing else ran in between.
The likely source is jemalloc, whose `madvise` gives `EINVAL` for the pages that `mlockall` has locked. The message did not recur in four traced restarts. The function's arguments now need no allocation.
