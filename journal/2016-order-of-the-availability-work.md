# The order of the work on partial failures

**Problem.** Six designs keep a few bad machines from stopping the farm: [relayed calls](2010-relayed-calls.md) (R), [one barrier](2011-one-barrier.md) (B), [one gate](2012-one-departure-gate.md) (G),
[isolated stalls](2013-stalls-stay-with-their-calls.md) (S), [footprints in blocks](2014-footprints-in-blocks.md) (F) and [bounds](2015-bounds-under-overload.md) (O). Several need the same few headers, and a change to one of those recompiles nearly everything.
R, G and B1 to B4 are built, each without the monitor below; its entry says how. Paths in those entries omit `src/GROUP/`, and `cluster/` too for `controller`, `edits` and `member`.

**Level L** is the first feature level that no release has when the work lands. 0.3.0 has level 3, so that is 4 today, and 5 if a release with level 4 comes first. A level that is released gains no method.

## First, by one engineer

| Commit | Contents | Test |
| --- | --- | --- |
| The schema | Every added field, method number, enumerator and format tag of the six entries, unused. `NodeRecord::IsDemoted` replaces `slowness.IsSlow()` where that selects a role. `ScaleThresholds`. `Decoder` gains access to its remaining bytes, and `RpcEndpoint` a source of relays. | The encodings of defaults are unchanged, and 0.3.0 decodes the rest. |
| The monitor | `InvariantObserver`, an interface in `base` that is null in production, and `sim/invariant_monitor.*`, which fails a seed with the invariant's name. Each design adds its checks in a file of its own, `sim/invariants/NAME.cc`. `CheckMapTransition(before, after)` runs before each commit in the simulation. | One violation that is injected |

The product decides each rule in one function, guarded by `IsRuleEnabled` with the invariant's name. The monitor checks it against what the simulator knows, never by calling that function. Each safety rule has a test that fails with the rule removed.

## Then, in parallel

| Engineer | Steps | Owns |
| --- | --- | --- |
| 1 | R1, R2, O2 | `rpc/rpc_endpoint.cc`, `member/cluster_member.*`, `member/peer_monitor.*`, `member/join.cc`, `runtime/` |
| 2 | R3, R6, R4, R5 | `controller/active_controller.*`, `controller/failure_detector.*`, `edits/probation.cc`, `monitor/` |
| 3 | G1 to G4 | The rest of `edits/`, `daemon/`, `node/`, the stop and restart commands |
| 4 | F1, B1 to B6, G5 | `lock/` apart from the sessions and streams, `file_lock/`, `fs/restart/`, the barrier's users |
| 5 | S1 to S3, S5, S6 | The rest of `fs/`, `lock/lock_table.cc`, the snapshot mount |
| 6 | S4, F2 to F4 | `wal/`, `member/footprint_tracker.*` after F1, `fs/snapshots/pre_image_allocator.cc` |
| 7 | O1, O3 to O6 | `sim_runtime/`, the campaign, `block/`, `rpc/dispatcher.*`, `rpc/remote_channel.*`, `lock/client_sessions.*`, `lock/message_stream.h`, the worker pool |

New logic goes into new files. Where a step needs a few lines in another's file, such as the registration of a handler, that owner adds them. Three files change hands: `edits/write_sets.cc` from G3 to R5, `edits/restart_edits.cc` to G5, and `fs/session_runner.cc` from S1 to G5.

With fewer engineers, the order by gain is R1 and R2, B1 to B4, G1 to G4, S1 to S3, F1 to F4, and then the rest. B1 to B5, F1, S5 and O4 need no schema and no feature level.

## The end

On at least 400 busy machines, with every acknowledged file read back: partial link failures at 10 publishes a second each, and each [single fault](../docs/scale.md#faults-at-peak-load) at peak load, with no stall of 6 s.
Only then does the exception for saturated machines leave the promises. R2 and R3 need O1's CPU time for their tests: without it, the prototype hid a collapse. Three further results could change a design, so measure them early: relayed bulk traffic on saturated links (R1), the round trip at a group's first use (B6), and the flush for a new footprint entry (F4).
