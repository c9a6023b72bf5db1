# Health ignored failure domains

**Found by** independent tests of the storage layer and of the operator's tools.

**Symptom.** Health was `ok`, and `node wait` returned, with both replicas in one rack, or with one of three nodes drained. The next failure lost files, or the next stop stalled all writes.

**Cause.** Health counted complete replicas only.

**Fix.** The status counts the domains of each group, and those that are not drained. `ClusterMap::IsHealthy` is unchanged, because it also decides when
copies are dropped. A cluster that lacks the domains for a better placement gets only the warning.

**Cost.** `node wait` waits while replicas move apart, and fails if they cannot. The status has new fields.

**Tests.** `tests/reproductions/disks/storage_health_ok_in_one_rack.py`, `tests/reproductions/disks/operator_health_ok_with_both_replicas_in_one_rack.py`, `tests/reproductions/disks/operator_drained_node_stalls_all_writes.py`.
