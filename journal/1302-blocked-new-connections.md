# Blocked new connections

**Problem.** A node whose SYN packets are dropped stalled its peers for the whole 113 s of a test in 2 of 5 runs, and two nodes were evicted in the others.
A response on an established connection hid the call that waited for a new one. If a report did arise, it had two ends, and the tie evicted the healthy one.

| Option | Result |
| --- | --- |
| Probe the path when a connection attempt times out | By calculation 3 s, and then 3.15 s until the fence: over the bound of 6 s. |
| Probe on a new connection whenever a call is pending | Busy peers always have one, so 600 nodes would keep opening connections. |
| The controllers probe both ends on new connections | By calculation their reports count 1.4 s after the eviction. |
| The endpoint times its connection attempts, and a node whose attempt takes 0.4 s also connects to its next three peers | Chosen. A faulty caller then reports several peers, and a faulty receiver stays the only one reported. The fence follows within 5.5 s in all 40 simulated runs. |

A peer is reported after 1.2 s, so one lost SYN causes no report. Only TCP's connect counts: a handshake is slow when hundreds of nodes connect together.
Without a fault, it costs one lookup in an empty map per busy peer and heartbeat. The same probes end the eviction of a healthy first peer of a node that is cut off from all peers.
