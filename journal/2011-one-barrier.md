# One barrier for every question to all nodes

**Status.** Steps B1 to B4 are [built](2226-the-barrier-as-built.md). [Entry 2323](2323-a-failover-waited-for-idle-nodes.md) has B5, and replaces B6. The measurements are of 0.3.0. Everything else about the design is reasoned from the code. [Entry 2016](2016-order-of-the-availability-work.md) defines *level L*, the invariant monitor and who edits which file.

## Problem

Independent, model-run testing on real processes found these. Dead nodes stay unfenced for 3.15 s, so with 200 terminations a minute, about ten are at any time.

| Trigger | Result |
| --- | --- |
| An idle ephemeral node is terminated every 2 s, from the `kStarting` phase of a snapshot on | A write of 5 bytes waited 31.6 s, until the terminations ended. With one termination: 2.7 s. |
| The same, at any time | `snapshot create` returned after the last termination. `du` failed after 9 s, `fsck` after 30 s, and a restart with an open file after 8 s. |
| An idle ephemeral node has a round trip of 1.1 s | 3 of 4 restarts were refused. |
| An ephemeral node whose mount was never used pauses for 2 s while a storage node crashes | The longest publish took 1.9 to 2.0 s, against 0.09 s. |

| Copy of "ask every node" | After a failed call | A fenced node |
| --- | --- | --- |
| `SnapshotDriver::RunBarrier` | Starts again, with the nodes of the new map | Fails the round in two phases, until it is replayed |
| `CollectPendingWork`, for `du`, `fsck` and `interrupted` | Fails; its callers repeat it a few times | Fails the round |
| `AnnounceEpoch`, for a restart | Fails, and the reservation is cancelled | Is skipped |
| `FileLockMaster::RebuildTerms` | Repeats that call | Counts as an answer |
| `GroupMaster::unreported_` with `CollectReports` | Asks again | Counts once it is replayed |

`SpaceSurveyor::CollectEphemeralPromises` is a sixth. The last three have the right rule, but the two masters ask nodes that cannot have anything to report.

## Invariants

| Name | Rule | The simulation checks |
| --- | --- | --- |
| `barrier_covers_participants` | The participants are fixed at the start: the incarnations of that map which the filter accepts. The barrier ends only when each has answered or has reached the required end state. | At the end, against the controller's map and the handlers that ran |
| `barrier_keeps_answers` | A participant that has answered is not asked again, and one that joins later is never asked. The barrier ends within 1 s of its last participant's answer or end state. | Calls per participant, and that time |
| `group_users_cover_holders` | An incarnation that holds a lock or a file lock of a group, or has a logged block of it that is not home, is in the *user set* of each replica that has such a set. | At each grant, each log record and each change of a primary |

Ignoring a later joiner is safe, because it starts with a map at least as late as the barrier's. A handler starts only once its node has the sender's epoch.

## The barrier

`cluster/barrier.h` has two parts. Neither has a timeout or can fail; a caller that needs a timeout cancels it, and names the pending nodes in its error.

```cpp
enum class EndState { kFenced, kReplayed, kRecovered };

class BarrierState {  // No I/O. For answers that arrive by themselves.
  BarrierState(const ClusterMap&, EndState, std::function<bool(Incarnation)> is_participant);
  bool RecordAnswer(Incarnation);                          // False unless it was pending.
  std::vector<Incarnation> ApplyMap(const ClusterMap&);    // Those that have just reached the end state.
  const std::set<Incarnation>& GetPending() const;
};

// Calls each pending, live participant until it answers, with RetryBackoff.
template <typename Request>
Task<> RunBarrier(Membership&, BarrierState&, Request, rpc::Channel, OnAnswer<Request>);
```

A call is cancelled when its receiver is fenced, and its late answer is dropped. At most 256 calls are *young*, which means under 100 ms old, so that silent nodes occupy no slot for long and a node opens at most 2,560 connections a second.

| User | Participants | End state | Further change |
| --- | --- | --- | --- |
| Snapshot: preparing, starting, deleting | All | `kFenced` | The driver is the lowest *permanent* node. For `kStarting`, the second lowest runs the barrier too, so that the driver's death adds no second lease. `EndSnapshotPhase` is idempotent. |
| Snapshot: settling, cleaning | All | `kReplayed` | |
| Pending work | First the ephemeral nodes, then the permanent ones, as a new barrier | `kRecovered` | A recovery moves orphans to its recoverer, which may have answered already. So the second barrier repeats if one of its own participants ended without an answer. Ephemeral nodes recover no log, so their terminations never repeat it. |
| Restart | All | `kFenced` | It runs before the drain, and the reservation stays across attempts. If files were opened since, it runs again while calls wait, with a timeout of 4 s in addition to the attempt's 1 s. |
| Space survey | Ephemeral nodes | `kFenced` | A routine survey cancels its wait after 100 ms, as today. |
| Lock master | The group's user set | `kReplayed` | `BarrierState` only. Stored locks and footprints call `RecordAnswer`. |
| File lock master | The group's user set | `kFenced` | |

The requests are those of 0.3.0, so the barrier needs no feature level, and works with 0.3.0 at either end. An old driver keeps the old rule until it is upgraded.

## A failover asks only the group's users

| Option | Outcome |
| --- | --- |
| A flag in the map: the incarnation has used its mount | Helps only nodes that never ran a job, and puts a controller in the first call's path. |
| The client stores its groups with its [footprint](2014-footprints-in-blocks.md) | A durable write for each first read of a group. A paused client is still live and can add a group later, so the reader would have to seal the list. |
| Replicate the lock table | No report at all, but a second round trip in every grant. |
| **The master replicates the set of its clients, in memory** | Chosen. One round trip at a client's first use of a group. A new master is a replica, so it has the set without a call. |

1. A master adds a client at its first message for the group, of any kind. It sends `AddGroupUsersRequest{group, primary_epoch, write_set_epoch, is_whole_set, users}` to the other nodes of the write set, in one call per node and turn.
2. It sends that client no grant, read result or scan page until all have answered. The disk read runs meanwhile. Its own incarnation is always in the set.
3. A replica refuses the request unless both epochs are those of its map, and the sender is the primary. So an old master cannot add a user that the new one lacks.
4. A replica *has* a set only after a request with `is_whole_set`, or if the group was created at level L. The master sends that to each replica that joins, before any addition. A replica forgets the set when it leaves the write set or its incarnation ends.
5. A new master with a set awaits its members. One without awaits every incarnation, as today, and its set then starts as all of them: a client can log a bucket under its directory's X without a lock in the bucket's group, so an empty report does not allow a removal.
6. For that same reason the log checks, before it sends a record, that this node has had an answer from a master of each block's group. If not, it first sends a `ReadMessage`. The reading suggests that this never happens; count it.
7. A member leaves the set when it is replayed.

Clients report as today. A master ignores a report from outside the set. `CollectEmptyReportsRequest` gains `awaited_clients`, so that the controller answers when those have reported; empty means all.
The new method needs level L. When the level rises, each master's set starts as all incarnations, so older nodes are awaited until they next restart.

A node that once used the group is still awaited. The promise must therefore say "while no other user of the group is silent".

## Crashes and fences

| Event | Outcome |
| --- | --- |
| The barrier's owner crashes or is fenced | The state is lost, and the successor starts with the new map. Every handler may run twice. |
| A participant answers, and is then fenced | The answer stays: a checkpoint has already written the earlier changes home. |
| A participant's log is unavailable | `kFenced` barriers end. The others wait, and the command names that node. No writer waits for them. |
| No controller is active | Nobody is fenced, so the barrier waits. Writers have no lease either. |
| The master crashes before all replicas have answered | The client has been sent nothing, and repeats its request. A set that has it is only too large. |
| A replica is silent | First uses of its groups wait for its fence. That is new for readers; writers of the group wait today too. |
| Master and replicas all restart, or the group is merged | No set exists, so every incarnation is awaited. |

## Cost at 600 storage nodes and 1,400 without disks

| Item | Calculated |
| --- | --- |
| One barrier | 2,000 calls, as one round today; 4,000 for `kStarting`. If all need a new connection, about 1.5 s of CPU time at today's 0.75 ms for both ends. `kPreparing` opens them before writers wait. |
| Writers' wait in a snapshot | One fence, 3.15 s, and two epochs, however many nodes are terminated |
| User sets | 32 groups a node, each with up to 2,000 incarnations of 8 bytes: 0.5 MB |
| First use of a group | One call and round trip, at most 9,600 times in an incarnation. A new node pays it for most of its first thousands of files: **about 3 ms on a cold `open` of 15 ms**. Measure that. If a first publish slows by over 10%, add a client to all groups of a master once it has used two of them. |

## Deleted

`SnapshotDriver::RunBarrier` with `kBarrierTimeout`; the loop in `CollectPendingWork`, and the attempts of `WriteLogsHome`; `AnnounceEpoch`; `FileLockMaster::CollectReport`; `UpdateEphemeralPromise`'s loop;
`GroupMaster::unreported_` with its departure loop; the second copy of that rule in `ApplyReports`.

## Steps

| Step | After | Files | Test |
| --- | --- | --- | --- |
| B1 | | New `cluster/barrier.{h,cc}` | New `cluster_testing/barrier_test.cc`: each end state, a later joiner, a reset, a late answer, 2,000 participants |
| B2 | B1 | `fs/snapshots/driver.cc` | New `sim/barrier_snapshot_test.cc`: a termination every 2 s from each phase on; the driver dies in `kStarting`; no write waits 6 s |
| B3 | B1 | `fs/pending_work.cc`, `daemon/usage_commands.cc`, `fs/space/space_survey.cc` | New `sim/barrier_check_test.cc`: `fsck` is clean during terminations of nodes that have orphans; it reports a false leak if the two barriers are one |
| B4 | B1 | `fs/restart/file_handover.cc`; `daemon/restarter.cc` through the owner of [G4](2012-one-departure-gate.md#the-gate) | `sim/restart_test.cc`: terminations; a bystander with a round trip of 1.1 s; files that keep being opened |
| B5 | B1 | `lock/group_master.*`, `lock/report_collection.cc`, `file_lock/file_lock_master.cc` | The existing tests; no change of behaviour |
| B6 | B5 | New `lock/group_users.{h,cc}`; `lock/lock_master.cc`, `controller/report_relay.cc`; the check in `wal/write_ahead_log.cc` through the owner of [S4](2013-stalls-stay-with-their-calls.md#steps) | New `lock/group_users_test.cc`: an idle node pauses during a crash, and publishes take under 0.5 s; without rule 2, 3 or 4, two nodes hold X. Then 2,000 seeds, and the publish benchmark. |
