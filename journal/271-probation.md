# A node that keeps crashing

**Problem.** With one of four nodes killed every 1 to 3 s, a writer on another node stalled for 28.4 of 40 s, and for up to 6.4 s in one call.
Each crash cost a lease. A join also waited in the controller for the previous fence, and was then granted although its process had died, which cost a second lease.

| Option | Verdict |
| --- | --- |
| Probe the address before granting a join | The next process answers at the same address. |
| Cancel a handler when its connection closes | Changes the contract of every call, and misses a power loss. |
| **Answer a join that has waited with "repeat"** | **Chosen.** One round trip, and the node keeps the map that it fetched. |
| Withhold only replicas | Not enough without an exit report: a plain client holds locks, and every new master waits for its report. |
| Always delay the join | Takes the mount from a machine whose crashes cost its peers 0.1 s. |
| **Delay the join if the last failure cost a lease, otherwise withhold replicas** | **Chosen.** In simulation, 20 unreported crashes in 40 s stall a writer for under 7 s, all in the first two. |

The probation grows by a third, not by a factor of two. A node that dies within seconds never outlasts even the first one, and
while a node is on probation its groups have one complete copy of older data. The counts are in the map, because the node that
keeps crashing can be the active controller. `NodeStanding` has room for other causes, such as a slow disk; placement asks only `IsTrusted`.
A slow node would also need its present replicas retired, which a node that has just joined does not have.

**What went wrong.** Repeated joins arrived a round trip apart, so nodes that had waited for the same fence joined in separate epochs. The first
became a substitute for the others, and after a power loss `accept-loss --dry-run` listed files that were not lost. Such joins now wait 10 ms for each other.
Machines that boot seconds apart can still cause that over-estimate.

**Dead mounts.** They piled up only before Linux 6.5, where the new mount goes on top: 5 after four restarts on Debian 12's kernel.
A start now detaches all but one first, which leaves 2.
