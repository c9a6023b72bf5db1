# `wutong umount` hung the node behind a stalled appender

**Found by** an independent test of access control.

**Symptom.** A user appended from a mapping of another, stalled file system. An unmount then stopped the node, which was fenced.

**Cause.** A worker's probe waited for the inode lock that the appender held, and `Disconnect` waited for that worker on the event loop.

**Fix.** `Disconnect` waits for 200 ms. After that, a thread fails the old connection's requests until the worker returns.

**Cost.** None. That wait in the kernel cannot be interrupted, so the node's process can exit only once the other file system answers.

**Test.** `tests/reproductions/mounts/access_umount_hangs_node_behind_stalled_appender.py`.
