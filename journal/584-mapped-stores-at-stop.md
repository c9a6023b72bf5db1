# A stop or unmount dropped mapped stores

**Found by.** An independent test of the fixes to the commands.

**Symptom.** Without a fault, both commands exited with 0, and a peer read the old bytes.

**Cause.** The node disconnected before the kernel had written back its dirty pages.

**Fix.** It first has the pages of every mappable file written back. If that takes over 4 s, it disconnects, and the
command exits with 1.

**Cost.** Up to 4 s more for a stop during an outage.

**Test.** `tests/reproductions/tools_stop_and_umount_drop_mapped_stores.py`.
