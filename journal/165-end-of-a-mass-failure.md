# Fences at the end of a mass failure

**Problem.** In a simulation of 61 nodes, an abrupt drop of one link's rate fenced up to 15 other nodes.

**Cause.** The link was the active controller's. Its answers waited behind its data, so all 60 nodes missed their renewals, and the delay for mass
failures applied. The queue then drained, and once 14 nodes were left, which is under a quarter, the delay ended. Their leases had expired by then.

**Choice.** The delay lasts until no further node has returned for 1 s. None of 11 seeds with that link at the active controller fences a node now.
After a partial recovery, the nodes that stay away are fenced 1 s later than the last return.

The first version also counted the fences of restarted nodes as returns. After a power loss, a node that stayed down was then fenced a second after
the others had rejoined, which `ColdStartTest` detected. Such a fence now ends the delay.

**Built and removed: at most 16 MiB in the send window.** After a drop from 10 Gbit/s to 100 Mbit/s, the node with that link was fenced in 0 of 4
runs, against 3 of 4. But `wutong bench stream` on 16 nodes was probably slower. Three alternating runs:

| MiB/s | No upper limit | 16 MiB |
| --- | --- | --- |
| Write | 1,181, 1,514, 1,835 | 1,846, 1,377, 1,475 |
| Read | 3,845, 3,563, 4,185 | 3,952, 3,289, 3,102 |
| Shared read | 3,981, 3,022, 3,295 | 2,918, 2,756, 3,304 |

The ranges overlap, but one fence of a node whose link became 100 times slower is not worth a possible 10%. The commit
"Remove the upper limit of the send window" has the code.

**Not changed.** Many writers can still fill a deep queue before one receiver (153).
