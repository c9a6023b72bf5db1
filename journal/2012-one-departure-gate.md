# One gate, in the map, decides whether a node may leave

**Status.** A design; nothing is built. The measurements are of 0.3.0. Everything about the design is reasoned from the code. [Entry 2016](2016-order-of-the-availability-work.md) defines *level L*, the invariant monitor and who edits which file.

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

The question is answered by `IsRedundant`, `ListLastReplicas`, `LeaveCoordinator::RequestLeave`, `AssessStop` and `IsCompleteOutsideMaintenance`. No two agree on which nodes stay.

## Invariants

A node is **staying** if it is live and responsive, is not in maintenance, has no granted departure, and is not being evicted. One function, `IsStaying`, says so.

| Name | Rule | The simulation checks |
| --- | --- | --- |
| `gate_keeps_replica` | No grant, eviction or planner edit takes from a group its last complete replica on a staying node, or a disk that its merge needs. | Each map before and after such an edit. Fences by lease or exit, and forced departures, are exempt. |
| `gate_keeps_majority` | After a grant, a majority of the consensus members is staying and known to vote. | The same |
| `gate_keeps_two_domains` | After a grant, staying nodes have disks in two failure domains. | The same |
| `grant_is_durable` | A node begins to leave only after its grant is committed. Only its own cancellation or its fence ends the grant. | At `ReleaseLease`, against the consensus store |
| `exit_code_is_true` | A command that exits with 0 has broken none of the above, unless it was forced or the whole farm is stopping. A restart that exits with 0 has kept every lock. | The record of concurrent commands |

## Options

| Option | Outcome |
| --- | --- |
| Call today's coordinator from the restart too | Fixes one row. The grant still ends with the term, and the planner still cannot see it. |
| A cluster-wide lock, so that one node leaves at a time | Simple, but a rack of 40 shares no group, and would restart 40 times slower. A crash of the holder needs a timeout. |
| A reservation by `ok-to-stop` | A query that changes state must expire, and the expiry is the same race. |
| A separate etcd key | It would not be atomic with the planner's edits, and a restore from a node's map would lose it. |
| **A field of the incarnation, edited on the controller's draft** | Chosen. The draft already orders grants, maintenance, drains and fences. |

## The gate

`cluster/edits/departure_gate.{h,cc}` is a pure function of the map and of what the heartbeats say:

```cpp
DepartureAssessment AssessDeparture(const ClusterMap&, const Liveness&, const std::set<NodeId>&, DepartureKind);
```

It returns the dependent groups and the obstacles, as `StopAssessment` does today. Until each live controller has sent a heartbeat in this term, or the term is 1.2 s old, the result is *undecided*, and the caller repeats its request.
After that, a silent controller counts as off. The majority is checked whenever a named node `is_controller`.

| Caller | Replicas | Majority | Two domains | If refused |
| --- | --- | --- | --- | --- |
| `ok-to-stop` | Yes | Yes | Yes | Exits with 1. It changes nothing, so two callers can still both get a yes. |
| `node stop` | Yes | Yes | Yes | Last replicas are copied. It exits with 1 after 15 s without progress. |
| `node maintenance` | At each retirement | Yes | Yes | The controller refuses the edit. Today only the asked node checks. |
| `drain`, rebalancing | At each retirement | | | The replica stays until another is complete. |
| `node restart` | Yes | With three or more members | No | Refused after 10 s. If it leaves no majority or one domain, as with two nodes, it needs all other permanent nodes to be staying. |
| `SIGTERM`, `systemctl stop`, `--force` | Yes | No | No | Starts no copy, and leaves after today's wait anyway. It records that as `kForced`, if a controller answers. |
| [Eviction](2010-relayed-calls.md#eviction) | Yes | Yes | No | The node keeps its lease, and the log says why. |

**The whole farm.** Once every live permanent node has requested a stop, all are granted in one epoch. A request that is not repeated for 5 s is deleted; a new term restarts that timer.

**No controller.** `node stop` waits 10 s for one, on every node; today a node without a last replica waits 2.5 s or not at all, which a failover can exceed. By then its lease has ended, so it serves nothing, and stops.
A restart without a controller is refused, unless the node has no incarnation.

**Upgrade step.** `node stop` of a controller or storage node that the cluster cannot write without now exits with 1. To stop a small cluster node by node, use `--force`.

## Messages and fields

| Addition | Gating |
| --- | --- |
| `IncarnationRecord::departure{kind: kNone, kStop, kRestart, kForced; is_granted; sequence}` | An extension. A controller of 0.3.0 drops it, which gives today's behaviour. |
| `DepartureRequest{sequence, kind, is_final}`, answered with `{is_granted, obstacles, dependent_group_count}` after the commit. `kNone` cancels. A lower `sequence` is ignored. | A new method, at level L |
| `AssessDepartureRequest{names}`, for `ok-to-stop`, answered after a round so that a deposed controller says nothing | A new method, at level L |
| `LeaveRequest`'s response gains `unavailable_group_count`: the groups that this fence left without a primary | An extension; it needs a new response type with the encoding of `EmptyResponse` |

Below level L, a new controller answers `PrepareLeaveRequest` with the same gate and field. A new node sends that request, also for a restart, but only as the last step of the drain, because it cannot be cancelled.
It evaluates `ok-to-stop` itself, with the same function.

## A departure, step by step

| Step | If the node crashes or is fenced | If the controller fails over | If another node fails |
| --- | --- | --- | --- |
| 1. Request; the controller starts copies | The fence deletes the field. | The request is repeated. | It stays refused for longer. |
| 2. The grant is committed | The same. The groups have other replicas. | The successor reads the grant. An answer that was lost is repeated from the map. | Seen in step 4 |
| 3. The node drains and flushes; a controller hands over its term | The same | The same | Seen in step 4 |
| 4. `is_final` evaluates the gate again | The same | It is undecided for up to 1.2 s. | A restart is refused. A stop returns to step 1, and keeps serving its disks. |
| 5. The node releases its lease, and sends `LeaveRequest` | It is fenced when the lease ends. | The request is repeated. A stop that gets no count exits with 1, and says that the outcome is unknown. | A failure that is not yet noticed cannot be excluded. If the count shows it, the command exits with 1. |

A refused or interrupted command cancels its grant, and repeats that until it is answered. A grant that is left over only makes the gate stricter, and `status` names its node.
After the fence no field is needed: the write sets lack the node until it has resynced, and a controller counts again only once it reports a vote.

## A restart keeps its locks

1. It is refused while a locked file, or a running program's, is in a group without a primary.
2. `ReclaimFiles` waits for those files only. The session then serves calls. The other open files are pinned in the background, and the reservation, which now lists only them, stays until they are or it expires.
   That needs `EndRestartReservation::remaining_inodes`, at level L. Below it, any open file in such a group refuses the restart.
3. A merge does not wait its 30 s if a returned disk was complete in the last write set and left in order, and its timer survives a rejoin. `IsLost` and `IsUnverified` still apply, so this skips only a wait that ends anyway.
4. If locks are lost nevertheless, the new process keeps their paths, and `run-id` returns them. The command prints them and exits with 1.
5. A stop that finds a reservation of its node ends it before it leaves.

## Cost at 600 storage nodes and 1,400 without disks

A node without a disk or a vote is granted locally, with no call. Any other departure costs two more epochs of a few bytes, which concurrent ones share, and about two more round trips to the controller, or 0.4 s at its round of 200 ms.
An assessment reads 9,600 groups, as today. A waiting stop repeats it in each round; index the groups by node once per round, so that a stop of the whole farm costs one pass and not 600.

## Deleted

`controller/leave_coordinator.*`; `stop_assessment.*`, whose checks move; `ClusterMap::IsRedundant`; `ListLastReplicas`; `WriteSetPlanner::IsCompleteOutsideMaintenance`;
the checks in `HandleStopRequest`, `SetMaintenance` and `RunRestart`. `edits/past_copies.cc` stays: it counts copies for durability, which is another question.

## Steps

| Step | After | Files | Test |
| --- | --- | --- | --- |
| G1 | | New `edits/departure_gate.*`, from `stop_assessment.*` | New `edits/departure_gate_test.cc`: each row of the callers' table, for 1, 2, 3 and 5 controllers; undecided |
| G2 | G1, the schema | New `controller/departure_service.*`, in place of the coordinator | New `cluster_testing/departure_test.cc`: two stops with a handover between them; a failover at each step; the whole farm; a 0.3.0 request |
| G3 | G1, the schema | `edits/write_sets.cc`, `edits/placement.cc`, `edits/map_edits.cc`; rule 3 of the restart | `edits/write_sets_test.cc`: maintenance and a drain beside granted stops; the merge after a restart |
| G4 | G2 | New `member/departure_client.*`; `daemon/stop_request.cc`, `daemon/restarter.cc`, `daemon/daemon.cc`, `daemon/node_set_commands.cc`, `cli/node_stop.cc`, `node/node.cc`. Move the restart's sequence into `node`, so that the simulation runs it. | New `tests/test_concurrent_departures.py`: the first four rows of the problem; a stop without a controller; a restart of two nodes |
| G5 | [B4](2011-one-barrier.md#steps) | `fs/restart/file_handover.cc`, `edits/restart_edits.cc`, `cli/restart_command.cc`; `fs/session_runner.cc` after [S1](2013-stalls-stay-with-their-calls.md#steps) | `sim/restart_test.cc`, and the last three rows on real processes |
