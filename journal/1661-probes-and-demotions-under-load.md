# Probes and demotions must not add to an overload

**Problem.** A burst on 400 one-core machines opened 8,400 control connections with TLS, 795 of them to one node, and sent up to 38,000 probes.
It also demoted 26 nodes in 3 minutes without a fault. Separately, 10% packet loss among 22 nodes was noticed only after 15 and 17 s.

## Probes of a silent peer

| Before | Now |
| --- | --- |
| Any call in flight at a heartbeat, even 1 ms old, started a probe if that peer had sent nothing for 0.5 s. | The call must be pending at two heartbeats. For a peer that is called constantly, that is the same moment. |
| The probe opened a control connection. | It uses the foreground connection, and another only after 0.45 s. |
| Each answered probe beside a waiting call opened one more connection, for the check of the MTU. | Only a probe that is answered on the other connection alone does. |

A peer whose loop is over 0.45 s late still gets a connection from each caller that has waited for a second.

## Packet loss

| Trigger of a node's measurement | Verdict |
| --- | --- |
| Time every call | On paper: lock messages are held on purpose. Only block reads and writes on the foreground connection are timed. |
| A slow call makes both ends measure, with samples every 10 ms | Built and dropped before any run under load: by calculation, 400 saturated nodes would send up to 360,000 probes at once. |
| The heartbeat says "slow calls to two peers", and the controller asks for a measurement if at most three nodes say so | Chosen. An overloaded cluster sends nothing more. It costs one heartbeat, and misses a node that calls nobody. |
| TCP's counters of retransmissions | Not tried. They would tell loss from load directly. |

**Wrong guess.** The trigger was not the only cause. With it, three real runs still took 11 s, 11 s and over 15 s, in about five measurements each.
A lost packet was expected to cost 200 ms, but the third-highest samples were 109 to 127 ms: other calls share the connection, and their packets have it retransmitted early.
A measurement that slow calls have caused therefore pools the three paths, and needs only two samples of 20 ms on each.

Four of four real runs then passed: p99 from 5 s on was 0.5 to 0.9 times normal instead of 2.3 to 13, and the longest publish 0.76 s.
A starved active controller passed 8 of 8 runs, 7 of them before these changes, with a longest publish of 0.98 s; the 1.5 s of entry 1461 did not recur.

A measurement also ended early while a probe was overdue, because only completed samples counted.

## False demotions

The rule that a quarter of the nodes must be slow counted only delays of over 100 ms, so the tail of a congested cluster was demoted.
A delay must now be 8 times the upper quartile of the heartbeat delays, as a disk's must be 8 times the median. Controllers are exempt, because a slow one delays every heartbeat.
The confirmation time grows with the cluster to 3 s: among 300 nodes one delays under 1% of the calls, while its demotion costs every node several epochs.

Neither rule was run on 400 machines when this was written.

## Saturation

Six nodes on tmpfs ran for 12 minutes with every link saturated at 64 Mbit/s, on four cores that tests kept busy. Nobody was fenced or evicted, and the longest publish took 2.2 s.
The active controller was demoted once, with a network delay of 100 ms, and resigned. The exemption of controllers permits that. The run had 11 epochs.
