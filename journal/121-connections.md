# One connection for two nodes

**Problem.** A pair of nodes had up to four connections: a foreground one and a probe's in each direction. Each took four round
trips to its first response, none was ever closed, and a node displaced handshakes beyond 512, fewer than a cluster's nodes.

**Choice.** The client speaks first and sends its requests with its proof, which makes three round trips. A foreground
connection carries calls in both directions. Other connections close after 15 to 30 s without a call, foreground ones after 10 to 20
minutes. Two round trips would need a proof without the server's nonce, which could be replayed. A full mesh opened at the start
was rejected, because 600 processes on one machine would hold 180,000 idle connections.

With every peer contacted, the median of 600 nodes has 708 descriptors.

**Wrong guess.** Connections were blamed for 121 MiB after a restart. One takes 4.4 KB of heap (23 KB with TLS), so 2,490 explain 11 MB.

**Tests that had passed by timing.** The shorter handshake changed every simulated schedule, and five tests failed. One needed a grant and a
home write on different connections, which now happens only if both nodes connect at once. See 135 for their review.
