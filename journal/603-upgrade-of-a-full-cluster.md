# Neither release started after the upgrade of a full cluster

**Found by.** An independent test of the operator's tools.

**Symptom.** Some disks lacked space for their index. The message advised freeing space with 0.1, which no longer started.

**Cause.** Each node converted its credentials before it opened its disk, and migrated that disk without asking its peers.

**Fix.** A node whose credentials are still those of 0.1 runs the migration without its commit, and exchanges the result with the storage nodes under
the old cluster key. It converts nothing until all are ready, or one has already converted. A local check alone would not do: the nodes that pass it would be
lost to 0.1.

**Cost.** The index is copied twice. An absent storage node delays the upgrade by 20 s. An absent controller with a disk, or all replicas of a group,
delay it until they start or are removed. The mount is dead meanwhile. One new method, which only unconverted nodes serve. A cluster of `wutong local`
separates its credentials earlier and skips the check; its disks are files, which can be enlarged.

**Test.** `tests/test_upgrade_barrier.py`, `tests/reproductions/packaging/operator_upgrade_of_full_cluster_starts_neither_release.py`.
