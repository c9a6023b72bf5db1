# An etcd member without progress kept its role

**Found by** an independent test of the control plane.

**Symptom.** A wrong MTU on the machine of etcd's leader stopped the cluster. A hung member counted as voting, so a rolling restart ended the quorum.

**Cause.** etcd sends heartbeats and entries on separate connections, so a leader that replicates nothing is not deposed. The supervisor's check failed over to other members.

**Fix.** A member counts as voting only after a linearizable read through itself. The leader also commits a write every second. After 6 s without
progress, the supervisor kills the member, waits for an election, and restarts it with its data. That data is current, as after any exit of the etcd process.

**Cost.** One more small write per second. A leader whose every write takes over 1 s is restarted.

**Tests.** `EtcdSupervisorTest.HungMemberRestartsWithItsData`, `tests/reproductions/controllers/control_etcd_leader_mtu_stops_cluster.py`, `tests/reproductions/controllers/control_hung_etcd_counts_as_voting.py`.
