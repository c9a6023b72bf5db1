# Packets per call, and handshakes

**Problem.** On 430 one-core machines whose packets cross a user-space tunnel, a publish spent 11.2 ms of CPU time outside the node, against 4.3 ms for the same bytes without a file system.
A node uses each of its connections about three times a second, so nearly every call finds its connection idle.

## Method

48 storage nodes ran in network namespaces, with an MTU of 60,000, a round trip of 2 ms and Linux 7.3. A process forwarded and logged every packet.
Each node published four files of 64 KiB a second for 25 s, which gives a connection about the call rate that it has at full load among 430 nodes. One run each.

| Per remote call | Before | After |
| --- | --- | --- |
| Segments with data | 1.96 | 1.97 |
| Immediate ACKs | 0.81 | 0.20 |
| Delayed ACKs | 0.32 | 0.62 |
| Window updates and other ACKs | 0.03 | 0.03 |
| To and from the controllers | 0.24 | 0.20 |
| SYN, FIN and retransmissions | 0.00 | 0.00 |
| **All** | **3.37** | **3.01** |

## Cause and change

A Linux socket delays its ACKs in "pingpong" mode. `tcp_delack_timer_handler` ends that mode whenever the timer expires, which it does at the caller after each last response.
If the peer then calls on the same connection, its request is acknowledged at once, and the response follows in another packet.
`DelayedAckRestorer` sets `TCP_QUICKACK` to 0 again 52 to 64 ms after a socket's last read. The test is `ResponseCarriesAcknowledgementOfRequest`.

**Cost.** One `setsockopt` for each burst of reads, and at most 83 wake-ups a second. More round-trip samples include the 40 ms of a delayed ACK, so by the kernel's formula
the retransmission timeout of such a connection is about 240 ms instead of 204. The effect on time was not measured.

## Wrong guess: handshakes

Nearly every call to a new peer was thought to pay for TCP and TLS. The run above made **no** handshake: `connects_in_advance` opens the foreground connections to eight peers a second, and keeps them.
Only a job in the first `nodes / 16` seconds of a cluster pays, or messages of 128 KiB and more, whose connections close after 15 to 30 s. Keepalives are sent only after 9 s without traffic.

## What remains

TCP needs three packets for a call on an idle connection, because the response must be acknowledged within the larger of 40 ms and the round trip. No socket option raises that bound.

| Option | Outcome |
| --- | --- |
| `TCP_QUICKACK` with the value 2 after each response, which acknowledges at once and stays in the mode | Rejected on paper. It needs no timer, but adds a packet to each call on a busy connection. |
| Small calls as datagrams, repeated on TCP after a timeout | Not built. It would save the remaining 0.85 ACKs per call: about 1.3 ms of a publish with nine calls on those machines, and nearly nothing with a real network interface. It needs a second firewall rule, reordering, a cache of responses and a replay window. |
| Another congestion control than BBR | The second segment of a 64 KiB message followed the first after 75 µs at the median and 0.7 ms at p99, so pacing is no large cost. Not changed. |
