# Terminations of ephemeral nodes blocked snapshots, checks and restarts

**Found by** independent, model-run testing. [Entry 2011](2011-one-barrier.md) has the symptoms and the design. Its steps B1 to B4 are built; the two lock masters keep their own loops.

| On real processes, with an ephemeral node terminated every 2 s | 0.3.0 | Now, one run |
| --- | --- | --- |
| A write during the start of a snapshot | 31.6 s | 2.8 s |
| `snapshot create`, `du`, `fsck`, `node restart` | The first waited for the last termination, and the others failed. | All exit with 0. |

Beside an idle node with a round trip of 1.1 s, a restart takes 2.4 s; 3 of 4 were refused.

**Where it differs from the design.**

| Design | Built | Why |
| --- | --- | --- |
| The driver is the lowest permanent node, without a feature level. | From level 4 on | If the lowest node were ephemeral and upgraded, and the next ran 0.3.0, each would leave the snapshots to the other. |
| A barrier is cancelled only by a timeout. | The driver also cancels it when another phase takes precedence. | Settling can wait for an unavailable log, while writers wait for another snapshot's start. |
| A routine survey cancels its barrier after 100 ms. | It only stops waiting. | A node with a longer round trip would never be counted. |
| The reservation stays across a restart's attempts. | Each attempt makes its own, before its drain. | Peers would wait for released locks during all six attempts. |
| | A reservation that has aged during its barrier is renewed, without a second barrier. | Each fence advances the tick. At 200 terminations a minute, a barrier of 3.15 s uses more than the 10 ticks that a restart may spend. |
| `RetryBackoff` | A fixed 100 ms | That class belongs to a higher layer. |

The invariant monitor is not built, so no campaign checks `barrier_covers_participants`.

**Cost.** The start of a snapshot calls every node twice. `wutong interrupted` waits for a pending recovery, for up to 10 s, where it used to return an incomplete list at once.
If its open files keep changing, a restart holds calls for up to 4 s more beside a silent node, and at most twice.

**Tests.** `BarrierStateTest`, `BarrierTest`, `TerminationTest`, `SnapshotTerminationTest`. Nothing was run with more than 300 simulated nodes.
