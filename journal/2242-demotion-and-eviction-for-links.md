# Routes show which node is faulty, and an eviction spares the last replica

**Found by** the same testing as [entry 2241](2241-tunnels-around-broken-links.md). It also saw eight cloud nodes without a route get all six storage nodes evicted,
both replicas of a group evicted within a second, and a node that accepted no connection rejoin five times in 40 s.

**Causes.** Suspects were ranked by their number of reports, whoever made them, and without regard to the map. The probe before a rejoin tested one direction. A node that a merge needed got all its roles back.

## Demotion

[Entry 2010](2010-relayed-calls.md#demotion) samples 64 links after a change of route, which made its prototype collapse until it had limits. The routes are that sample already, so heartbeats list them, and **a demotion needs no probe**.
The controller takes the node with the most broken links, removes those from the graph, and repeats. Only a demoted node samples, because it calls too few peers to find its broken links otherwise.
The mark is a fourth cause of slowness, so no code that assigns roles has changed.

| A third busy; one seed each | Longest publish | Rate | Demoted: faulty; healthy |
| --- | --- | --- | --- |
| 128 nodes for 40 s, without demotion | 1.3 s | 96% | |
| With it | 1.1 s | 98% | 16 of 16; 0 |
| 400 nodes for 10 s, without it, on an earlier commit | 1.7 s | 85% | |
| With it | 2.5 s | 80% | 17 of 50; 0 |

At 128 nodes it raised the remote calls by 16%, which I did not trace. So, as in entry 2010, **demotion gains almost no rate**, and costs some while masters move. It stays because a faulty node must not be a relay or regain a role unverified, and the operator must learn its name.

## Eviction

`ReportGraph` ranks by the number of *permanent* nodes that a suspect has reports with. "An ephemeral end first", as designed, would have evicted every cloud caller of a storage node with a wrong MTU.
It takes all due evictions in one pass; the old loop listed all reports again after each. Controllers do not relay for ephemeral nodes, which replaces the design's timer for them.

The design's samples before an eviction are not built. A report lasts only if no relay works, and the probes of reference peers then show the faulty end.
Storage nodes that reach only the controllers are not evicted after 10 s either: each controller relays at most 256 tunnels, and further calls are reported.

The gate's `HasStayingReplica` decides whether a suspect may go. If it may not, the reports of less suspect peers are dropped for that round, or each caller would be evicted instead, and would lose its lease first.

The 10 s of the congestion rule now apply only to the reports that began during the congestion. Ending the delay with the congestion would have evicted the last nodes to recover from it.

## Not built

- There is no `InvariantObserver`. `CheckRolesOfImpairedNodes` checks the installed maps in the campaign and in the scenario. The campaign's sustained link failures check `leased_nodes_are_routable`, and 263 such seeds passed. The rules of eviction are assertions of `ImpairedNodeTest`, not checks of each seed.
- A node that has rejoined for a merge keeps those replicas, and a restart ends its unverified state.

**Tests.** `ImpairedNodeTest`, which also shows three of the rules failing when they are removed; `AvailabilityLogTest`; and the campaign from seed 500,000,000.

**Cost.** A node with a last replica and no working path now stalls its callers until the fault ends, where it used to make its groups unavailable. A demoted node opens and accepts about 4 connections a second each.
