# One connection for two nodes

**Problem.** A pair of nodes had up to four connections: a foreground one and a probe's in each direction. Each took four round
trips to its first response, none was ever closed, and a node displaced handshakes beyond 512, fewer than a cluster's nodes.

**Choice.** The client speaks first and sends its requests with its proof, which makes three round trips. A foreground
connection carries calls in both directions. Other connections close after 15 to 30 s without a call, foreground ones after 10 to 20
minutes. Two round trips would need a proof without the server's nonce, which could be replayed. A full mesh opened at the start
was rejected, because 600 processes on one machine would hold 180,000 idle connections.

With every peer contacted, the median of 600 nodes has 708 descriptors.

**Cost at 16 nodes.** The changes of 120 to 122 together, on a quiet machine, in three alternating runs of 2 s:

| Case, per second | Before | After |
| --- | --- | --- |
| `hot-directory` | 22,245, 23,204, 23,112 | 24,905, 23,200, 23,395 |
| `shots` | 9,494, 10,252, 9,909 | 9,334, 9,294, 9,217 |
| `handoff` | 6,513, 6,214, 6,155 | 6,078, 5,842, 5,749 |
| `frames` | 3,529, 3,574, 3,030 | 3,604, 3,282, 3,612 |
| `single-task` | 1,327, 1,303, 1,260 | 1,235, 1,230, 1,380 |
| `assets` | 50,844, 49,963, 45,794 | 48,715, 48,252, 52,963 |

`shots` and `handoff` lost about 6%, and the cause is not established. Both send 64 KiB writes on the foreground connection, where
a response may now wait for BBR's pacing behind one. Runs without sharing, and with CUBIC, were made only on a busy machine, whose
noise was larger than the effect.

**Wrong guess.** Connections were blamed for 121 MiB after a restart. One takes 4.4 KB of heap (23 KB with TLS), so 2,490 explain 11 MB.

**Tests that had passed by timing.** The shorter handshake changed every simulated schedule, and five tests failed. One needed a grant and a
home write on different connections, which now happens only if both nodes connect at once. See 135 for their review.

**400 processes on one machine.** All the changes for many machines together cost `hot-directory` 10% there, in three alternating
runs: 20,257 (19,572–20,350) before and 18,316 (17,776–18,438) after. The 64 stripes are the first suspect; they were not isolated.
The version before them had 21,544 files/s beside MooseFS's 2,587, in alternating runs.
