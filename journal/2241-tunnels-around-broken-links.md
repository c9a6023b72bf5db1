# Connections are tunnelled around a broken link

**Found by** independent, model-run testing: with some broken links on 13% of 497 machines, the farm fell to 40 publishes a second. [Entry 2010](2010-relayed-calls.md) has the causes and a design.
This entry says what was built, and where it departs from that design. [Relays](../docs/relays.md) has the rules.

## A tunnel instead of forwarded calls

Entry 2010 has the relay repeat each call with the caller's header. The receiver then authenticates only the relay, and the caller only trusts the relay's word for the answer.
A storage node could have forged a controller's map, and with it the keyring. So the relay now splices a connection, and the usual handshake runs through it.

| | Forwarded calls | Tunnel |
| --- | --- | --- |
| Authentication, rights and revocation | By hop; the relay needs a list of methods | By the ends, unchanged |
| Order, flow control, cancellation | The relay needs limits and `kBusy` | Those of the connection |
| Cost of a call on a working link | A list entry and a clock read | One test of a list hook, and two stores for each frame |
| Cost of a change | None | Two TCP connections and two handshakes, about 5 round trips |
| A node that accepts no connection from anyone | Masked | Still evicted |

Searches still ask relays over their existing connections, so a dead peer costs no handshake at a storage node.

## Other departures

- **A new connection on the present route decides**, not the bytes received on the silent one. That covers a saturated link and the sender's own window without a count of bytes.
- **All channels of a peer share one route, and the peer takes the same relay.** With a route for each end, a node whose large packets were dropped toward three of four peers was evicted in 1 of 10 seeds: its own search came too late.
- **A search that changes a route returns its tokens.** Otherwise a node with 100 broken links would need 10 s for them, by calculation.
- **A new process loads relays from its saved map** only once its first call has waited 0.5 s.
- **The old detector stays**, instead of moving into files for 0.3.0. It only sees what no relay masks. [Entry 2242](2242-demotion-and-eviction-for-links.md) changes whom it evicts.

## Measurements

One seed each, with `wutong_simulate_link_failure`. No node was fenced. The rows of 32 nodes are from a state whose searches began with large probes.

| Nodes | Fault and load | Longest publish | Rate | Entry 2010: without relays; prototype |
| --- | --- | --- | --- | --- |
| 32 | A quarter of the links of 4 nodes | 0.7 s | 99% | 31 s and 30 to 62%; 0.5 s and 99% |
| 32 | The same, one-way and changing every second | 1.8 s | 92% | |
| 32 | Nine tenths; all | 1.4 s; 1.7 s | 95%; 98% | |
| 32 | Files of 3 MiB | 1.2 s | 100% | |
| 32 | No fault | 0.02 s | 100%, no probe | |
| 400 | 50 nodes; 300 µs for each task, so a third busy | 1.7 s | 85% | 20 s and 9% without CPU time; 1.2 s and 86% |

| Real processes in network namespaces, with entry 2242 too; one run each | Before (the testers' runs) | After |
| --- | --- | --- |
| Four of 32 nodes lose a changing quarter of their links for 60 s | 59 s, 21%, 11 fences | 0.7 s, 99%, no healthy node fenced |
| Five faulty readers of one file | Its healthy master was evicted | No fence |
| A node loses its links to storage nodes just after a short outage of others | 11 s | 0.9 s, no fence |
| A node accepts no connection from five peers | 5 fences, and stalls of 16 s in all | No fence, and one stall of 1.0 s |
| Eight cloud nodes lose their route to the storage nodes | All six storage nodes were evicted | No stall on those |
| A restarted node has a round trip of 1.2 s | Evicted in 5 of 9 rounds | In none of 4 |

## What failed

- **Nested encryption corrupted every frame.** `EncryptedConnection` reused one encoder for each thread, and a tunnel enters it twice. The simulated clusters have no authenticator, so only `LinkTest.RelayedConnectionIsAuthenticatedByItsEnds` showed it.
- **Searches with 10 KiB probes got a slow node evicted.** On a link of 256 KiB/s, `PeerCallTest.KeepsSlowNodeWhoseConnectionsAreReset` failed in 4 of 10 seeds. Small probes first, a wait of 8 round trips, and a pause after a needless search left 14 of 600, against 5 of 600 without relays.
  I tuned the search three times before I printed the detector's state. Every remaining fence was of a lease that a report had shortened. A report now starts three heartbeat round trips later, and 600 of 600 seeds pass.
- **The first relay that answers a small probe may drop large packets too.** The search then repeats with large probes.
- **A tunnel that only told its relay would have flapped**, by reasoning: each end would follow the other back to the relay after its own return. Only the tunnel of a search moves the peer's route.

**Tests.** `RouteTest`, `LinkFailureTest`, the `Relays*` cases of `PeerCallTest` and `PartialPartitionTest`, and `test_broken_links_are_relayed_until_they_work`.
Tests that cut one link to cause an eviction or a stall now remove the rule `calls_are_relayed`, or drop the node's new connections.

**Cost.** A node's loop wakes 4 times a second, and 8 more while foreground calls are pending. A call that is held for over 250 ms gets a small probe about every 375 ms. Neither was timed.
A relay's tunnels are bounded by their number and by each sender's window, not by its memory budget.
