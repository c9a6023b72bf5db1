# Lock masters return one at a time

**Found by** the run at peak load on 410 busy one-core machines. Pauses and crashes stalled others for 3.5 s, but voluntary moves of lock masters for 6 to 10 s.

| Second | What the logs show at the start of the stall |
| --- | --- |
| 59 | A crashed node joins again. |
| 185 | A starved node is demoted. Most other demotions of the run stalled nothing. |
| 236 | A slow node is promoted, two seconds before a rack returns. |
| 253 | A starved node joins again after its fence. It is demoted 6 s later. |

**The likely cause, not proven.** After a failure, 16 groups go to 16 warm masters. At a return, all 16 go to one node that is slow or has no connections. Hundreds of clients then open one, write their blocks home and report.
At 0.45 s of silence, each adds a probe's connection, and then a search for a relay.

**The simulation did not reproduce it.** With 64 nodes, 30 publishes a second each in 32 Zipf-distributed directories, and 45% CPU use, the longest publish after the return of a node or of a rack was under 0.1 s. The returning node's CPU use doubled for 2 s.
A handshake costs only a few tasks there. A run of 200 nodes was too slow to finish.

| Option | Verdict |
| --- | --- |
| The end of a stalled group's write no longer requests an urgent batch of all groups | Tried. With a node that runs for an eighth of the time, 121,435 calls instead of 121,934, and equal latencies. Not kept. |
| Serve a client before its report, after a handover of the table | Not tried: it needs a new safety argument. |
| Wait until the node has opened all connections | On paper: it does not help a promoted node, which has them. |
| **One group of a node in each turn** | Chosen. A turn is one tick, and one more for every 200 nodes. The group's id selects its turn, so the controller keeps no state. |

**Cost.** For up to 48 s at 410 nodes, other replicas keep the masters, and the node's new files can have a remote one. A return takes 16 more epochs, but a rack's nodes share them.

**Not changed.** A demotion still moves 16 masters at once, and their clients write home to the slow replica before they report.

**Test.** `MasterReturnTest`. It shows the pacing, and not a shorter stall.
