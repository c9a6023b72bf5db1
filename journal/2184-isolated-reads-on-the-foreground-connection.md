# An isolated read takes the foreground connection

**Problem.** A read of 128 KiB or more uses the bulk connection, which closes after 15 to 30 s without a call. In a large cluster, a task that reads other nodes' frames seldom meets one replica twice in that time.
So nearly each such read paid for a TCP and a TLS handshake: two round trips, and an X25519 exchange on both nodes.

| Option | Outcome |
| --- | --- |
| Keep bulk connections for 10 minutes, or open them in advance | Rejected on paper. A storage node among 2,000 would hold up to 2,600 more sockets, each with a keepalive every 9 s. |
| All reads of one block on the foreground connection | Rejected on paper. A stream would keep up to 1 MiB ahead of each lock request. |
| **The first read in 15 s on the foreground connection, unless the bulk one is open** | Chosen. A second read opens the bulk connection, as before. |

A small request used to wait behind every queued frame of its connection. It now overtakes responses that wait for the send window, so a replica's revocations and log records do not wait for its other readers.
They can still wait for the transfer of that one block, which takes 8 ms at 1 Gbit/s. A replica of 0.3.0 lacks the overtaking, which costs only time. The wire format is unchanged.

| New connections; 40 nodes in network namespaces, one run each | Before | After |
| --- | --- | --- |
| Per read, when ten nodes each read a random node's frame of 256 KiB every 2 s | 0.93 | **0.02** |
| Per publish of 256 KiB that the next node verifies, over a node's first five | 0.83 | 0.73 |
| The same with 4 MiB | 1.90 | 1.76 |

The first row gives a pair of nodes the rate that seven frames a second give it among 600. In the others, a node writes to and reads from the same few replicas, so it opens those connections once in either version.
No time was measured. The tests are `OnlyRepeatedReadsOpenBulkConnection` and `SmallRequestOvertakesResponseThatWaitsForSendWindow`.
