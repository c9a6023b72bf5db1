# Partial network faults stall peers for over 6 s

**Found by.** Independent test of the control plane.

**Symptom.** Healthy nodes stall for 9 s if a peer can open no connection, and for 11 to 21 s with a wrong MTU.

**Cause.** Heartbeats still pass. A connection must first fail, then the probes, and the report must then age for 2.25 s.

**Fix.** None; not attempted. Shorter timeouts would also evict nodes on a congested link.

**Cost.** None.

**Test.** `control_wrong_mtu_stalls_peers_over_6s.py` is expected to fail.
