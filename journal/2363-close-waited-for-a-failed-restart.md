# A peer's `close` waited 30 s for a node that died during its restart

**Found by** reading [entry 2221](2221-close-waits-for-a-restarting-reader.md). The promised bound is 6 s.

**Cause.** A restarting node has no lease, so only the expiry of its reservation ended the wait.

| Option | Verdict |
| --- | --- |
| Give up after a fixed 5 s | Not built. A restart that opens large disks takes longer, and its `sendfile` would end at the old size again. |
| End the reservation with the report of the exit | Not built. A loss of power and a pause send none. |
| Count the ticks since the fence | Not built. Ticks are no clock: fences advance them. |
| The waiting peer probes the node's port | Chosen. The next process listens before it opens its disks. |

`RestartMonitor` gives up after 5 s without an answer, and remembers that until the node answers or the reservation ends. The node is then like a fenced one, whose kernel can have an old size until it has joined.

**Tests.** `RestartTest.CloseOnPeerWaitsUnder6SecondsForFailedRestart` and `CloseOnPeerWaitsForSlowRestart`.

**Cost.** One connection and 10 KiB each way per second, from each peer that has waited for over 1 s. The node's file locks stay reserved for 30 s, because ending them early would fail their holders.
