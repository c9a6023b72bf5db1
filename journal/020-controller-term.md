# The term check is a write

**Problem.** Killing any node may stall the others for under 6 s, log replay included. The first
design checked the term with a linearizable read, and had a new controller fence nobody for a full
lease. For the active controller's own node that is 1.5 s of failover plus 3 s plus the drift
margin: over 4.5 s, before any replay.

**Options.**

| Option | Fence after the controller's death | Price |
| --- | --- | --- |
| Read check, full lease after the takeover | 4.65 s (computed, not built) | Little time is left for replay. |
| The same with a 2 s lease | 3.6 s (computed, not built) | A 1.5 s stall of an event loop evicts its node. |
| Every check rewrites the term key | 3.31 s, worst of 640 simulated runs | Five small etcd writes a second. |

**Choice.** The third. A standby that has seen a revision since time t, and replaces it by
compare-and-swap, knows that no heartbeat sent after t was renewed. So the lease wait overlaps the
failover. It also leaves one loop and one path: heartbeats, joins, map changes, the tick and the
horizon all wait for the same transaction.

Two details keep the bound when the dead node was also etcd's leader. A standby may first read the
last record after the election, so each record carries the holder's clock, which bounds its age by
that of the previous record. And a controller whose commit times out rereads the key and carries on,
because stepping down would lose its lease timers. With a simulated election of 1 s, the worst time
is unchanged.

Four real processes with etcd, on a machine with a load average near 50 on 32 cores; one run each,
from the signal until another node's status shows the fence:

| Failed node | SIGKILL | SIGSTOP | SIGTERM |
| --- | --- | --- | --- |
| Active controller | 3.17 s, 3.19 s | 3.21 s, 3.19 s | 0.23 s |
| Standby controller | 2.73 s | 2.76 s | |

The price is that a slow disk under etcd now delays every renewal. Heartbeats therefore overlap, and
a controller whose rounds were over 1.2 s apart fences nobody for the next second.
