# A wrong MTU, and a cut between racks

**Wrong MTU.** Entry 768 reported a path from the start of its large probe, and evicted a congested node in 3 of 10 seeds. The small probe that precedes it tells the two apart:
if it takes under 20 ms, the path has no queue, and the report starts 0.4 s later instead of 3 s. A call that still waits after an answered probe now starts this check too.
In the simulation, the node is fenced within 5.5 s in 10 of 10 seeds, and the congested one in none.
While other calls to that peer are answered, only the connection's failure starts the check, which by calculation takes 8 s in all. A fault at etcd's leader is unchanged.

**Cut.** Three unrelated failed links counted as congestion, and added 10 s (entry 903). They no longer do if all cross the boundary of one failure domain.

| Option | Verdict |
| --- | --- |
| Evict that whole domain in one epoch | On paper: three faulty machines in a rack would fence 37 healthy ones. |
| For a minute, evict that domain's end of each report | Chosen. No group loses both replicas. A later first call across the cut waits for its own eviction. |

Without failure domains nothing changes.
