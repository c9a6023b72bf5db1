# False demotions under saturated links: two rules, both reverted

**Problem.** A slowdown of all nodes should demote nobody. Six nodes with every link saturated at 64 Mbit/s had 4 demotions in 5 minutes: two of controllers, and two of other nodes.
A log of every report showed two causes. Each demoted node had measured 100 to 102 ms, while some others had measured 80 to 99 ms, so the rule that a quarter is slow had lapsed.

| Cause | Rule tried |
| --- | --- |
| A controller is exempt from the threshold of 8 times the upper quartile of the heartbeat delays, because it may cause them. | For a controller, take each node's smaller of its heartbeat delay and its own measurement, which does not involve the controller. |
| That quartile is of the latest heartbeats, and dips below 12 ms for single rounds. | Restart the confirmation time whenever a node is below the threshold. |

A replay of the logged reports gives each rule's gain by itself.

| Rules | Demotions in the replay |
| --- | --- |
| Neither | 4, as in the run |
| Either one | 2 |
| Both | 0 |

With both, a real run of 20 minutes had no demotion, no fence and 2 epochs, and its longest publish took 2.0 s. Its four cores also ran four busy loops and six reproductions at a time, and its disks were on a busy shared one.

**Cost.** Two clusters of 22 nodes ran at once on four cores of a noisy machine, one with each program, and each had its active controller starved.

| Pair | Demoted after, s: without, with | Longest publish, s: without, with |
| --- | --- | --- |
| 1 | 3.6, 4.8 | 1.69, 5.06 |
| 2 | 3.5, 3.5 | 0.88, 1.49 |
| 3 | 3.5, 3.5 | 1.43, 2.90 |
| 4 | 3.5, 4.0 | 0.45, 0.76 |

Pairs 2 and 3 show how much of that is noise. But the demotion came later in two pairs, and earlier in none. Presumably the other nodes' measurements on busy cores made the controller look usual.

**Decision.** Commit 64014891 has both rules, with simulated tests that fail without them, and c2178858 reverts it. A false demotion moves some masters once. A controller that stays starved delays every lease.
The second rule was not run alone on real nodes; it can delay a true demotion in the same way.

**Wrong guesses.**

- The exemption of controllers was taken for the only cause.
- The first rule was expected to protect any controller of a congested cluster. Nodes measure only after a heartbeat is 100 ms late, so under a steady 20 ms it protected none.

**Next.** A measurement ends as soon as it reaches 100 ms, so 100 ms of queueing and a real fault can report the same value. A full-length measurement, compared with the others' over several seconds, would separate them.
