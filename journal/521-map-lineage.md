# Maps were compared by epoch, not by ancestry

**Found by** independent tests of the known limits and of the operator's tools.

**Symptom.** Closed files vanished in three ways: storage nodes started over 30 s after a takeover; former controllers had continued as a second
cluster; a workstation brought the map of an abandoned history to a cluster that had been restored from a backup.

**Cause.** The higher epoch always won. A restore discarded the logs of the other history, and its epoch outranked every later map.

**Fix.** A history can branch only at the start of a term or at a restore, so the map lists the last 256 of those. A node offers its map unless
the controller's descends from it. [The manual](../docs/membership.md#recovery-from-an-old-etcd) has the decisions.

| Decision | Why it is safe |
| --- | --- |
| A history is dropped if none of its own epochs had a writable group. | It has acknowledged no write, and has dropped no copy, which needs a healthy group. Past write sets are cleared only while a group is writable, and one is added when that ends, so the evidence stays. `accept-loss` replaces them, and so counts as a write. |
| If both have written, a diskless node's map is ignored. | The other history's writes are on storage nodes, which offer their own maps. |
| A diskless node's later map is ignored if it has attached every disk with data again, and no storage node's map or write counter shows that. | All those nodes were rolled back together with etcd, so the later map describes no existing disk. |
| If both have written, a storage node is not admitted, and no lease is renewed while it asks. | Neither history's disks change. |

These cases remain:

- A takeover cannot tell dead controllers from cut-off ones, so two clusters can run until they meet.
- After a restore from a backup, a workstation's map is still restored if it asks to join first, and a storage node then stays away for 30 s or has not rejoined since the backup.
  The workstation is then indistinguishable from the only witness of a rolled-back etcd.
- A storage node without its data directory offers no map. Its disk reveals a later history only by a new group id.
- Maps without a lineage, or over 256 terms apart, are compared by epoch.

**Cost.** The map has a new field of up to 4 KiB, which is sent once per term. Some takeovers stall until an operator acts, even if the other history wrote nothing.

**Tests.** `MapHistoryTest`, `tests/reproductions/restores/known_k16_takeover_loses_log.py`, `tests/reproductions/restores/known_k17_takeover_leaves_second_cluster.py`, `tests/reproductions/restores/operator_workstation_corrupts_restored_cluster.py`.
