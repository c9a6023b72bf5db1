# Calls go around a broken link

**Status.** A design with a measured prototype. Entries [2241](2241-tunnels-around-broken-links.md) and [2242](2242-demotion-and-eviction-for-links.md) say what was built. Commit 30924c1f has the prototype, and the next commit reverts it. Sections say what is measured and what is only reasoned.
[Entry 2016](2016-order-of-the-availability-work.md) defines *level L*, the invariant monitor and who edits which file.

**Decision.** A caller whose path is silent sends its calls through a third node. A node with many broken links is demoted, and stays a member. Eviction remains only for a node to which no path works.

## Problem

In an independent, model-run test on 497 machines, about 65 lost some of their links for a few minutes, by accident. The farm fell from thousands of publishes a second to 40, with a p99 of 103 s.
There were 402 evictions, up to 80 of them of healthy nodes, and half of the faulty nodes' fences were followed by a join within 5 s. No data was found lost. Tests on real processes then showed these causes:

| Cause | Evidence |
| --- | --- |
| A node that misses a few peers can only be fenced, and `EvictMostReportedNode` ignores the map. It takes both replicas of a group. | Four faulty nodes of 32 in four failure domains stall healthy ones for 59 s of 60. In one domain, for 4 s. |
| The lost group then waives the probe and the probation, so the node returns after 20 to 70 ms with all its roles. | Without the waiver: a stall of 40 s, and 7 unavailable groups |
| Three disjoint reports count as congestion, which adds 10 s, also after they have ended. | Without that delay: still 40 s, and 20 fences instead of 7 |
| Nodes are ranked by their count of reports, which measures popularity. | Five faulty readers got a healthy master evicted first. Eight cloud nodes without a route got all six storage nodes evicted. |
| The probe before a rejoin tests one direction. | A node that accepts no connection from five peers was fenced five times in 40 s. |
| A handshake counts as silence. | A node with a round trip of 1.2 s was evicted in 5 of 9 rounds. |

With two replicas, an eighth of the nodes hold both replicas of about 1 group in 64. So **no choice of whom to evict can work**: those nodes must keep serving, over the links that they have.

## Measurements

`LinkFailureScenario` simulates three controllers without disks and N storage nodes in 8 racks, with round trips of 2 to 3 ms. Each node publishes 16 KiB by rename, one file at a time, at a paced rate.
An eighth of them, in different racks, lose a quarter of their links, and replace half of those every 10 s. The figures are of the healthy nodes. "Rate" is relative to the time before the fault, and no CPU time is charged unless stated.

```sh
git checkout 30924c1f && ninja -C build wutong_simulate_link_failure
WUTONG_PROTOTYPE=relay,controllers,demote WUTONG_SILENCE_MS=250 build/wutong_simulate_link_failure --seed 1
```

The first table is from that commit. The others are from the same patch, or a named earlier state of it, on 2ce33014.

| 32 nodes, 5 publishes/s each, 4 directories, 40 s; seeds 1 to 3 | Longest publish, s | Rate, % | Fences | Unavailable groups |
| --- | --- | --- | --- | --- |
| Today | 31.5 to 31.8 | 62, 43, 30 | 7 | 5 to 8 |
| `rank`: evict by the failed share of probes, never a last replica, without the congestion delay | 39.9 | **6, 5, 5** | 1 or 2 | 0 |
| `demote,noevict`: demote by that share, and evict nobody | 38.1 to 39.9 | 60, 14, 51 | 0 | 0 |
| `relay,controllers` | 0.5 | 99, 100, 99 | 0 | 0 |
| **`relay,controllers,demote`** | **0.5** | **100** | 0 | 0 |

| 10 publishes/s each, 32 directories, 20 s, links to controllers fail too; one seed | Longest, s | p99, s | Rate, % | Fences | Demoted: faulty; healthy |
| --- | --- | --- | --- | --- | --- |
| 128 nodes: today | 20 | 19.2 | 9 | 12 | |
| Relay, after a silence of 1 s; of 0.25 s | 3.5; 0.9 | 1.52; 0.39 | 74; 94 | 0 | |
| Relay and demotion, likewise | 2.3; 1.8 | 0.02 | 93; 97 | 0 | 16; 0 |
| 400 nodes: today | 20 | 19.4 | 9 | 27 | |
| Relay (an earlier state, without controllers as relays or a return to the direct path) | 1.0 | 0.40 | 90 | 0 | |
| **Relay and demotion** | **1.8** | 0.02 | **97** | 0 | 50; 0 |

Relaying is what ends the stall. Demotion adds little to the rate, but takes the faulty nodes out of the p99. It also raised the longest publish, presumably while masters move.

**With CPU time, that prototype collapsed.** `WUTONG_CALL_COST_US=3000` charges each remote call 3 ms at its caller, which keeps a node about a third busy without a fault. The load and fault are those of the last table, with one seed each.

| | Longest, s | p99, s | Rate, % | Fences | Probes of searches; of samples |
| --- | --- | --- | --- | --- | --- |
| 128 nodes, 10 s: relay; relay and demotion | 1.0; 1.8 | 0.53; 0.58 | 93; 77 | 0 | |
| 400 nodes: relay | 1.2 | 0.55 | 86 | 0 | 41,000; 0 |
| Relay and demotion | **19.2** | 18.0 | **7** | 0 | 1,127,000; 270,000 |
| The same, without controllers as relays | 18.1 | 15.1 | 13 | 13, of them 12 healthy | 236,000; 527,000 |
| **Relay and demotion, with three limits** | **1.9** | 0.42 | **88** | 0 | 57,000; 102,000 |

The limits are not in the commit. They are a pause of 5 s after each sample, and two token buckets: a node sends 20 probes a second on other paths than the present one, and a relay forwards 50 probes a second. Each has a burst of one second's worth.
They were tried only together. The likely cause is a feedback: samples and moving masters make nodes late, late nodes start searches, and searches make them later. So **the limits are part of the design**, and on busy machines demotion gains almost nothing.
It is kept because a marked node must not serve as a relay or regain roles, and it lands after relaying, as a separate step that can be measured alone.

| Harder cases: 32 nodes, relay and demotion; one seed unless stated | Longest, s | Rate, % | Fences |
| --- | --- | --- | --- |
| Half, three quarters, nine tenths or all of the links to storage nodes fail. Today, with all: 39.9 s and 1%. | 0.5 to 0.6 | 99 | 0 |
| One-way failures that change every second, controllers' links too; no eviction; 3 seeds | 0.5 to 2.0 | 98 to 100 | 0 |
| 20 publishes/s, and 3 ms of CPU time for each call, so about half busy. Today: 20 s and 31%. | 0.8 | 96 | 0 |
| A healthy node, and so a relay, loses power during the fault; 3 seeds, an earlier state without demotion. The power loss alone: 3.1 s. | 0.6 to 3.1 | 94 to 97 | That node |
| No broken link, but 1% of the frames are delayed by up to 0.5 s; no eviction. Today: 95%. | 0.8 | 94 | 0 |

| Real processes in network namespaces, with TLS and nftables, on three cores of a busy machine; one run each | Today | Relay and demotion |
| --- | --- | --- |
| Four of 32 nodes lose a changing quarter of their links for 60 s | 42.8 s, 32%, 11 fences | 0.5 s, 100%, no fence |
| Five faulty readers; a node that accepts no connection from five peers | As above; not run again | No fence |
| Eight cloud nodes without a route | As above; not run again | No stall on the storage nodes |
| A node loses its links just after a short outage of others | 11 s; not run again | 0.5 s, no fence |
| A round trip of 1.2 s | As above; not run again | **Still evicted** by the old detector; not with `noevict` |

With the prototype, 150 seeds of the fault campaign from 400,000,000 passed, and 90 from 300,000,000 with `noevict`. Twelve of the simulated runs with its last two states read every acknowledged file back, and all were intact.

**Not measured:** files over 16 KiB, and so relayed bulk traffic; saturated links; nodes without disks in the simulation; faulty nodes that hold contended locks; a wrong MTU; 0.3.0 as a peer; promotion; the eviction rules below; any real network.

## What failed

- **Ranking alone is far worse than today.** It evicts one or two nodes. By the code, the others then have last replicas, so they stay and their callers wait for good. So the new eviction rules must not apply before every node can relay.
- **Demotion alone** found all four nodes, but a demoted node is still a replica and a lock holder.
- **Random relays alone** failed beyond the target. With three quarters of the links down, 10 nodes were fenced, one of them healthy. With nine tenths, a publish took 37 s. Adding the controllers as the last resort fixed both.
- **The old detector evicted a node whose calls were being relayed**, in a run of that state with half of the links down. Its timers presumably race the search.
- **A silence of 100 ms** sent 1.7% more calls without a fault. A lock master holds a response for up to 200 ms, and with 250 ms no probe was sent.
- **Delay spikes change routes**: about 700 times in 40 s, at no cost in rate. Without a return to the direct path, 15% of the calls were then relayed, and today's slow-node detector demoted a healthy node. With it, 6%.
- **Sampling after each change of a route** made 23% of all calls at 400 nodes, and looked harmless until CPU time was charged. Nor did 32 nodes show the collapse. Test each step at 400 nodes with CPU time.
- I expected that detecting each link separately would halve the rate at 400 nodes, and that a node would need one fixed relay. It cost 10%.

| Only reasoned | Why not |
| --- | --- |
| A tunnel: the relay splices a new connection | It keeps encryption end to end. But each change costs two connections and a handshake, while relayed calls use the foreground connections that storage nodes have already. Nodes trust each other with all data anyway. |
| Send each call on two paths | Handlers may run only once, so it needs a session layer, and doubles the traffic. |
| Routes from the controller | It would learn of a link 0.5 s later, and 11,000 broken links would change in the map. |
| Copy a faulty node's groups away | That moves an eighth of the data over bad links, for a fault of minutes. The measurements show no need. An operator can still drain. |

## Invariants

A path *works* if a 10 KiB probe and its answer pass. A node is *impaired* if the map marks it so.

| Name | Rule | The simulation checks |
| --- | --- | --- |
| `leased_nodes_are_routable` | If a path between two nodes works, directly or through one node, no call between them waits for the network for over 3 s. | Against the simulated network's blocked pairs |
| `relay_is_transparent` | A relay starts a request at most once, in the order received, with the caller's header. It never relays it further, or with more rights than the caller has. | In the receiver's dispatcher |
| `eviction_needs_evidence` | A node with a lease is evicted only in the cases below, and never while its failed share is at most an eighth and its counterpart's is higher. | At each eviction, against the blocked pairs |
| `gate_keeps_replica` | As in [entry 2012](2012-one-departure-gate.md#the-gate): no eviction takes a last complete replica. | There |
| `impaired_node_gains_no_role` | An impaired node gains no replica, mastership, log or recovery, except in a group that has no complete replica elsewhere. The mark outlasts its incarnation, and ends only after both directions have worked. | Each map before and after |

## Routes

The prototype has these, except where marked †. A *route* belongs to one peer and channel, inside `RpcEndpoint`, so heartbeats use it too and no caller changes.

1. **Silence.** Calls are pending and nothing has been answered for T, or a call has failed with `kUnavailable`. T is 250 ms in the foreground, and otherwise 750 ms. † Any received bytes or handshake step restart T, and time in the sender's own window does not count. Otherwise a saturated link would lose its transfers again and again.
2. **Search.** Probe the present path. After T/2, also probe through three random storage nodes that are not demoted, and the direct path if it is not the present one. After another T/2, add three more and the controllers. Two further rounds follow at longer intervals, and then it starts again.
   † Probes on other paths have 10 KiB. Prefer nodes with an open connection, other failure domains than both ends', and standbys to the active controller. A node sends at most 20 probes a second on other paths, and a relay forwards at most 50; the measurements show why.
3. **Change** only if another path has answered, and the present one still has not T/2 later. A paused or busy peer answers on neither, so this needs no rule about congestion. The route's pending calls fail with `kUnavailable`, and callers repeat them as after a reset.
   A direct connection is closed, † with `SO_LINGER` 0. A change in the foreground moves the peer's other channels too.
4. **Return.** A route in use probes the direct path every 2 s, and returns when no call is pending. † If that moment does not come within 10 s, it fails the calls; a watch of the map is always pending.
5. **Forward.** `RelayRequest{destination, method, channel, body}` carries the caller's header. The relay makes an ordinary, direct call, and returns its bytes or error. The destination cannot tell, so fencing, epochs and leases are as before. A lease counts from its heartbeat's sending.
   † The destination is a `NodeId` and must be in the relay's map, so that a node is no proxy to other addresses. The method must be one that `MayCallMethod` allows any node, or a controller would lend its right to register keys.
   † A relay holds at most 16 MiB and 4,096 calls, and otherwise answers `kBusy`, which starts a search. It has a separate allowance for the control channel, and cancels its call when the caller's connection closes.
6. † Each node keeps a foreground connection to each controller, which carries calls both ways. So **two nodes with leases always have a path**, unless one cannot pass large packets at all.

A call that has failed may still arrive after a later one. That happens today after a reset, and lock streams have sequence numbers and generations for it.

## Demotion

A node that has changed a route samples its links, † at most every 5 s: one direct probe to each of 64 random storage nodes that are not impaired, with 0.5 s to answer. † A failure counts only if that peer answers through a relay, so dead and slow peers do not.
Heartbeats carry the numbered result. The controller marks the node after † two consecutive samples with over 15% of failures, and at least two; the second follows at once. At most a quarter of the storage nodes are marked, the worst first. † The controller marks at most 8 a second, because each mark moves 16 masters.

With an eighth of the nodes faulty, a healthy node has 3% of broken links. One sample marks it with a chance of 3 × 10^-5, and finds a faulty node with 97%. Marked nodes leave the samples, so a healthy node's share then falls further.

The mark has the effects of [a slow node's](../docs/slow-nodes.md#effects), through one predicate, `NodeRecord::IsDemoted`. The node keeps its replicas and its mount, and is no relay. It also works below five storage nodes. A node without a disk needs no mark.

† **Promotion.** Every 5 s, the node asks 16 random peers to call it back, each on a new connection with 10 KiB, and calls them likewise. The mark ends after three samples with at most one failure in 16, and no sooner than 15 s, doubling with each mark. A node that still has a quarter of its links broken passes with a chance of 0.08%.

## Eviction

All of this is reasoned. At level L, `silent_peers` lists only peers to which a search through the controllers has failed. A report counts after 2.25 s plus three times the longer heartbeat delay of its ends, which spares a slow node. Leases count from its start, as today.

| Case | Evicted |
| --- | --- |
| No path works between two nodes, as with a wrong MTU on one | An ephemeral end before a permanent one. Otherwise both sample at once, with large probes, counting every failure, and the higher share goes. |
| A node has needed controllers as relays for three quarters of its sample for 10 s; an ephemeral one for 2 s | That node. Otherwise a rack or 1,400 cloud nodes would send all their data through three machines. |
| It answers probes, but no lock probe (`ReportUnresponsivePeer`) | That node, as today |

Each passes [the gate](2012-one-departure-gate.md#the-gate). If the gate refuses, the node stays, and `status` says so. In the first case its callers then wait, as in the row `rank`, until the path or another replica returns. Evicting it would make its groups unavailable instead.

An evicted node is marked, and joins only after one sample as for a promotion. If a merge needs its disk, it joins without that, but gains a role only in those groups, and leaves them once another replica is complete. Its failure count stays.

**The log** gets one line, with node names, for each mark, promotion, eviction, refused eviction and admission of a marked node, with the shares and the rule. Each epoch that changes the set of unavailable groups logs their count, the first 16 and their absent nodes.
A node logs its changed routes in one line per 10 s. `status` gains `NODE_LINKS_FAILING`; the metrics count routes, searches, and relayed calls and bytes.

## Messages, and 0.3.0

| Addition | Gating |
| --- | --- |
| `RelayRequest`; `CallBackProbeRequest` | New methods, at level L. Searches use today's `ReachabilityProbeRequest`. |
| `HeartbeatRequest::link_sample{number, probe_count, failure_count, controller_relay_count}`, `HeartbeatResponse::requests_link_sample`, `JoinRequest::link_sample` | Extensions |
| `NodeRecord::link_state{is_impaired, mark_count, change_tick}` | An extension that is set only at level L, because 0.3.0 would give the node roles |

Below level L nobody relays, and today's detector decides, so a cluster has the fault until its last node is upgraded. A joining node takes its relays from its saved map, if that has level L; without one it needs a direct path to the active controller.
etcd's own connections are not relayed, so broken links between controllers remain etcd's matter.

## Crashes and fences

| Event | Outcome |
| --- | --- |
| The relay crashes, restarts or pauses | The calls fail or are silent, and a search follows. It had no state that anyone needs. |
| It resumes, and forwards old requests | They are late, as from a stalled connection. The header names both incarnations and the epoch. A late heartbeat can only delay a fence; `RecordReplacement` already allows for that. |
| The caller is fenced | The destination refuses it by its header. |
| The destination is fenced | `Disconnect` also fails its relayed calls, and resets its routes. |
| The relay is fenced | Forwarding belongs to the process, not the incarnation, and continues. It is no longer a candidate. |
| The controller fails over | Marks are in the map. Samples and reports come again with the next heartbeat. |
| A node crashes while marked | It rejoins marked. |

## Cost at 600 storage nodes and 1,400 without disks

| Item | |
| --- | --- |
| No fault | Measured at 32 nodes: no probe in 40 s; 80 among 109,000 calls when half busy. Each call gains a list entry and a clock read, which was not timed. A node has at most five routes of about 100 bytes for each peer. |
| Connections to controllers | 6,000 more; 2,000 at each |
| The target's fault | Measured at 400 nodes, without CPU time: 3.6% of the calls were relayed, each with one more hop. There were 1.2 changes of route and 7 probes a second for each node. Calculated: samples add at most 13 calls a second for each node, or 26,000 in all. |
| One node dies | Measured at 32 nodes: 16 probes for each node until the fence. Calculated for 2,000 callers: 32,000 in 3 s, of which each controller forwards 2,000 just when it must fence. So the active one refuses to forward to a node whose heartbeat is late, and that answer suspends the search for 1 s. |
| A relay's new connections | A node without a disk has few. Each search may open three from relays to it. |

## Deleted

| When | Code |
| --- | --- |
| In R2, R4 and R5 | Nothing in this table applies at level L. `IsNeededForMerge`, `IsCounterpartReturning`, the reset in `EndDueProbations` and the code of the next row move into `legacy_eviction.*` and `legacy_peer_monitor.*`. |
| When the support of 0.3.0 ends | Those files, and so the congestion rule, `CountDisjointReports`, `domain_cut.*`, `CountEvictedCounterparts`, `ListNodesToProbe`, `ListUnreachedPeers`, `ProbePeers`; `PeerMonitor`'s reference peers and second connections; `ConnectTracker`. `DropsLargePackets` stays, for etcd's leader. |

The promise "if two nodes cannot reach each other, one is evicted" becomes "their calls are relayed". The `Evicts*` cases of `PeerCallTest`, `BlockedConnectTest` and `PartialPartitionTest` stay for the old level, and each gets a twin that requires the call to complete within 6 s.

## Steps

| Step | After | Files | Test |
| --- | --- | --- | --- |
| R1 | The schema | New `rpc/route_table.*` and `rpc/call_forwarder.*`; `rpc/rpc_endpoint.cc`; `security/node_authenticator.cc`. Unused until it is given relays. | New `rpc/route_test.cc`: rules 1 to 5; order; a relay's death; a saturated link changes no route; a refused method and destination |
| R2 | R1 | New `member/relay_selector.*`; `member/cluster_member.cc`, `member/peer_monitor.cc`, `member/join.cc`. Reports wait for the search. **This step meets the target's rate and stall.** | `LinkFailureTest` loses its expected failure, and gains the rate, the fences and the harder cases; 400 nodes with CPU time; the same on real processes; a cluster with 0.3.0 |
| R3 | The schema | New `member/link_sampler.*`, `controller/link_state_tracker.*`; `IsDemoted` is part of the schema | New `cluster_testing/link_sample_test.cc`: both directions; dead peers; a failover; no mark under delay spikes. At 400 nodes with CPU time, the rate must not fall below R2's. |
| R4 | R2, R3, [G1](2012-one-departure-gate.md#the-gate) | `controller/failure_detector.*`; new `controller/eviction_policy.*`, `controller/legacy_eviction.*` | The twins; a wrong MTU on both replicas of a group; 100 cloud nodes without a route; a round trip of 1.2 s |
| R5 | R4, G3 | `edits/probation.cc`, `edits/write_sets.cc`, the admission in `controller/active_controller.cc` | `impaired_node_gains_no_role`; a merge from a marked node |
| R6 | | New `controller/availability_log.*`; `monitor/` | The log's lines and the warning |
