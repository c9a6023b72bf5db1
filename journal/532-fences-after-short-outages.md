# Short outages fenced healthy nodes

**Found by** independent tests of the control plane and of client histories.

**Symptom.** An outage of 1.9 s fenced a node. After a switch outage of 10 s, nodes were evicted although the network worked again.

**Cause.** TCP resent a heartbeat after 1.7 s and next after 3.4 s. A lock master counted the probes that had failed while it had no lease.

**Fix.** 2.7 s after its last answered heartbeat, a node sends one on another connection. `TCP_THIN_LINEAR_TIMEOUTS` was tried first,
and outages of 1.9 s still fenced nodes. A probe counts only if it starts and ends under a lease.

**Cost.** Each node opens a further connection to a controller that has been silent for 2.7 s.

**Tests.** `PeerCallTest.*IsolatedForUnderTwoSeconds*`, `tests/reproductions/controllers/control_short_outage_fences_node.py`, `tests/reproductions/controllers/history_short_outage_fences_node.py`, `tests/reproductions/controllers/control_switch_outage_evicts_healthy_node.py`.
