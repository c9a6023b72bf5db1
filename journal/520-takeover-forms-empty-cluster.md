# A takeover formed an empty cluster over the data

**Found by** independent tests of the control plane and of the operator's tools.

**Symptom.** Controllers that had lost their data directories formed a new cluster on their old disks. Closed files gave `ENOENT`,
the nodes with the real map exited, and a node crashed on a group id beyond the empty map.

**Cause.** An empty store counted as verified and admitted anybody. While a restore was pending, heartbeats were not recorded, so the
controller resigned and its successor forgot the offered map. The empty store's horizon also advanced past the restored logs.

**Fix.** A store without nodes admits nobody until it has restored a map, or every name of the keyring has asked to join without a map and
without data. This needs no stored marker, which another controller could miss. A disk with a group that the map lacks is never attached, and while its
node asks to join, no map is restored or verified by timeout. A restore also waits, within its 30 s, for the keyring's nodes that the map lacks, and resets the horizon.

**Cost.** A takeover waits for ever if no node has a map. `MAP_MISSING` says so.

**Tests.** `MapHistoryTest.EmptyStoreFormsNoClusterOnDisksWithData`, `tests/reproductions/restores/control_takeover_forms_empty_cluster.py`, `tests/reproductions/restores/control_takeover_segfault_on_kept_disk.py`, `tests/reproductions/restores/operator_take_over_forms_new_cluster_over_data.py`, `tests/reproductions/restores/operator_take_over_segfaults.py`, `tests/reproductions/restores/operator_take_over_restores_stale_map.py`.
