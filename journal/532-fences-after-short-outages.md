# Short outages fenced healthy nodes

**Found by** independent tests of the control plane and of client histories.

**Symptom.** An outage of 1.9 s fenced a node. After a switch outage of 10 s, nodes were evicted although the network worked again.

**Cause.** TCP resent a heartbeat after 1.7 s and next after 3.4 s. A lock master counted the probes that had failed while it had no lease.

**Fix.** Sockets set `TCP_THIN_LINEAR_TIMEOUTS`, so a connection with under four packets in flight backs off only after its sixth retransmission. A probe counts only if it starts and ends under a lease.

**Cost.** A few more retransmissions during an outage.

**Tests.** `tests/reproductions/control_short_outage_fences_node.py`, `tests/reproductions/history_short_outage_fences_node.py`, `tests/reproductions/control_switch_outage_evicts_healthy_node.py`.
