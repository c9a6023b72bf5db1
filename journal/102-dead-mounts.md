# No moment without a mount

**Problem.** A node unmounted when it stopped, and removed a dead mount before it mounted. Meanwhile absolute paths reached the
local directory. In a loop of publishes, both an orderly restart and a restart after `SIGKILL` lost acknowledged files that way.

| Option | Verdict |
| --- | --- |
| Remove the directory's write permission | Does not stop root, and `fusermount3` requires that permission. |
| Make the directory immutable | Stops root, but after a crash and a plain `umount` nothing clears the flag, and `rm -rf` fails. |
| Mount over the dead mount | Atomic, but each restart leaves a mount, and `umount` then uncovers a dead one. Used before Linux 6.5. |
| **Leave the dead mount; attach the new one beneath it (`MOVE_MOUNT_BENEATH`), then detach the dead one** | **Chosen.** |

libfuse cannot mount on a dead mount point, so the replacement uses `fsopen`. Without root, neither is possible, and the directory
is exposed between two runs of `fusermount3`.

A dead mount answers from the kernel's caches for up to 1 s. After a crash the lease covers that. An orderly stop gives up its locks
at once, which detaching had hidden from all but open descriptors and working directories. The node now invalidates all attributes
when it disconnects, so that every path walk and read fails.
