# A workstation's map made the controllers discard etcd

**Found by.** Independent test of the operator's tools.

**Symptom.** A takeover was undone by restoring every server. When a workstation started, all three controllers archived their etcd data, and once lost their quorum.

**Cause.** Any node's epoch of a later generation retired the store.

**Fix.** Only a controller or a storage node retires it. The join of another node stops all leases with `MAP_DIVERGED`, unless the disks show that its history was abandoned.
Admitting it would be wrong if the takeover's cluster still runs.

**Cost.** Former controllers that reach only a running workstation of the new generation refuse it, and continue until they reach one of its servers.

**Test.** `runbook_workstation_retires_etcd_of_restored_cluster.py`.
