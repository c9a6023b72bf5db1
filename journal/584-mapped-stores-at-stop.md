# A stop or unmount dropped mapped stores

**Found by.** An independent test of the fixes to the commands.

**Symptom.** Without a fault, both commands exited with 0, and a peer read the old bytes.

**Cause.** The node disconnected before the kernel had written back its dirty pages.

**Fix.** It first has the pages of every mappable file written back. After 10 s for `umount`, or about half of
`stop_timeout_seconds`, it disconnects, and the command exits with 1. A first timeout of 4 s was shorter than one failover
(`recovery_stop_during_failover_drops_mapped_stores.py`).

**Cost.** That wait, for a stop with dirty mappings during an outage.

**Test.** `tests/reproductions/mounts/tools_stop_and_umount_drop_mapped_stores.py`.
