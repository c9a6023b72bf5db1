# One gate, in the map, decides whether a node may leave

## Problem

Independent, model-run testing on real processes found these.

| Trigger | Result | Cause |
| --- | --- | --- |
| The active controller and a storage node run `node stop` together | Both exit with 0, and 3 to 11 of 96 groups are unavailable; 6 of 12 rounds | The grant is in the controller's memory, which its own stop discards. |
| `node stop` beside `node maintenance` | Both exit with 0, and 4 to 8 groups are unavailable; 12 of 12 if the first node is the active controller | The planner counts a stopping node as staying, and the coordinator one in maintenance. |
| `ok-to-stop` for two controllers, while the third fails over | "Can be stopped" | A new controller knows no voter yet, and then skips the check. |
| Two `node restart` together | Up to 7 groups unavailable; 8 of 12 | A restart checks its own map, seconds earlier, and continues after 10 s anyway. |
| A restart beside one failure | A peer waits 58 s, the node's file locks end, and the command exits with 0 | The merge waits 30 s for the failed node, which outlasts the reservation. The node fences itself, and the 30 s begin again. |
| A restart with one open file in an unavailable group | The mount waits 30 s, all locks end, exit code 0 | `ReclaimFiles` waits for every file. |
| `SIGTERM` during a restart | Peers' lock calls wait 29 s | The reservation stays. |

In 0.3.0 the question is answered by `IsRedundant`, `ListLastReplicas`, `LeaveCoordinator::RequestLeave`, `AssessStop` and `IsCompleteOutsideMaintenance`. No two agree on which nodes stay.

## Options

| Option | Outcome |
| --- | --- |
| Call today's coordinator from the restart too | Fixes one row. The grant still ends with the term, and the planner still cannot see it. |
| A cluster-wide lock, so that one node leaves at a time | Simple, but a rack of 40 shares no group, and would restart 40 times slower. A crash of the holder needs a timeout. |
| A reservation by `ok-to-stop` | A query that changes state must expire, and the expiry is the same race. |
| A separate etcd key | It would not be atomic with the planner's edits, and a restore from a node's map would lose it. |
| **A field of the incarnation, edited on the controller's draft** | Chosen. The draft already orders grants, maintenance, drains and fences. |

## The gate

`cluster/departure_gate.cc` is a pure function of the map and the heartbeats. A node is *staying* if it is live and responsive, is not in maintenance, and has no granted departure.
Stops, restarts, `ok-to-stop`, `maintenance` and the planner's retirement of a replica all use it; [the manual](../docs/maintenance.md#what-can-be-off-together) has each caller's conditions.
`IsRedundant`, the coordinator's set of leaving nodes and its own check, and the planner's own check are deleted. The controller now checks `maintenance` too.

The design had two new methods, sequence numbers, a final second request and an *undecided* answer. None was needed:

| Designed | Built | Why |
| --- | --- | --- |
| A request that cancels, repeated until answered, with a sequence number | Each heartbeat of a node that is not leaving names the `departure_epoch` that it sees, and the controller ends exactly that grant. | Heartbeats repeat anyway. It also ends a grant from a late duplicate of a refused request, which a sequence number could do only by storing each refusal. |
| *Undecided* until every controller has reported | A named controller counts as a voter, and any other only once it has reported a vote. | Each error is then a refusal. Stops and restarts repeat their request. |
| A response with the obstacles | The node computes them once, from `status`, when it gives up. | `PrepareLeaveRequest` stays, with one more field, so no feature level is involved. |
| A final request after the drain | A restart checks its own map in the drain. A stop already asks again. | No round trip while calls wait. |
| An unavailable group's merge refuses a stop | Only `ok-to-stop` counts it. | The stop cannot make that group unavailable, and a lost group would refuse every stop until `accept-loss`. |

A node of 0.3.0 sends no kind, and gets only the check of the replicas: its command would wait for ever on another obstacle. A controller of 0.3.0 keeps its grants in memory, as before,
and never ends that of a refused restart; it then refuses the peers of that node until it leaves.

**Cost.** One more epoch for a restart of a node with a disk or a vote, and two for a stop. Other nodes make no call. Nodes that share a group restart in turn.
A stop without a controller waits 10 s instead of 2.5 s or none, because a failover can exceed that. A refused node asks once per round, and each request reads every group.

**Tests.** `DepartureTest`, which shows two grants across a failover without the rule `departure_is_recorded`, and `test_orderly_stop.py`.

**What failed.** The first heartbeat precedes the map that has its own incarnation, so reading that record threw an exception.

## Not built

- A stop exits with 0 if a peer fails between its grant and its fence, and the copy outlasts `stop_timeout_seconds`. The design returns the count of unavailable groups with `LeaveRequest`'s response.
- If a peer fails just as a node without open files leaves for its restart, the merge still waits 30 s for that peer.
- `ReclaimFiles` could wait only for the locked files, and pin the others in the background under a reservation that lists only them. That needs `EndRestartReservation::remaining_inodes`.
- An [eviction](2010-relayed-calls.md#eviction) should use the gate too.
