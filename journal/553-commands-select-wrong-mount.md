# Commands acted on another mount than they named

**Found by.** An independent test of access control and the commands.

**Symptom.** `interrupted --clear ../scratch` emptied another cluster's list, `info` on a bind mount described another
file, and `umount` of a bind mount removed the node's own.

**Cause.** The walk along the path ended at the first Wutong mount, and ignored the root of a bind mount.

**Fix.** One parser of `mountinfo` serves all callers. The walk continues through every component that is known not to
be a symbolic link: those of a mount point or of the working directory. If components remain and several nodes have
mounts, the command resolves the path. `info` passes the mount's root to the node, and `umount` refuses any mount but
the node's own.

**Cost.** With several nodes on one machine, a query by a path below a stalled mount point stalls; the mount point
itself still answers.

**Test.** `tests/reproductions/commands/access_commands_select_wrong_mount.py`, and `tests/test_mount_selection.py`.
