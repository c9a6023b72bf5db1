# A partly cut-off node stalled the cluster for 90 s

**Found by** an independent test of the control plane.

**Symptom.** A healthy node was evicted first. The faulty one then rejoined and was evicted repeatedly, while its groups stayed unavailable.

**Cause.** One report cannot show which end is faulty. Any unavailable group disabled the probes before a rejoin, so the faulty node became part of a
merge that could not finish, and each return restarted the merge's wait of 30 s.

**Fix.** The controllers probe both ends of a lasting report, so a node with several failed links gets the most reports. An evicted node skips
its probes only if a lost or unverified group was written to its disk, and only after the nodes that it had evicted have had 8 s to return. A merge does not
wait for an evicted node. That is safe because it skips only the wait that ends after 30 s anyway; `IsLost` and `IsUnverified` still apply.

**Cost.** A few probes per report. `HeartbeatResponse` has a new field.

**Tests.** `PartialPartitionTest.EvictsFaultyNodeThatCallsOnlyOnePeer`, `tests/reproductions/controllers/control_one_way_cut_stalls_cluster_90s.py`, `tests/reproductions/controllers/control_blocked_new_connections_stall_peers.py`.
