# Bounds under overload, and a campaign that reaches a large farm's modes

**Status.** Built in a simpler form; the rest of this entry is the original design. The limits are starting values, and were driven to exhaustion only in the simulation and in unit tests.

| Step | What is built | What is not |
| --- | --- | --- |
| O1 | The CPU cost per task | `BoundedGauge`. Each limit has its own test instead. |
| O2 | [The high-priority queue](2342-liveness-before-other-tasks.md) | The limit on heartbeats in flight |
| O3 | [Refusals of block requests, and limits on lock backlogs and connection output](2341-bounds-as-built.md) | A fixed limit at each sender; the timeout in `RequestPrefix`; a limit on requests that wait for an epoch or a report |
| O4 | [Elastic threads](2341-bounds-as-built.md#threads), and the service's unit | The health warning |
| O5 | [One jittered backoff](2341-bounds-as-built.md#retries) for calls that nodes repeat | A wake-up by only the relevant epochs; the delay in `kBusy` |
| O6 | [Link failures, large modes, terminations and concurrent commands](2340-large-farm-campaign.md), with a coverage test | Seeds of 40 real nodes in that range |

[Entry 2016](2016-order-of-the-availability-work.md) defines *level L*, the invariant monitor and who edits which file.

## Problem

On 430 one-core machines with 32 publishing threads each and busy cores, independent, model-run testing measured a p99 of 3.5 s and a longest publish of 6.5 s **without a fault**. That run was not traced.
A node that falls behind is sent more work, and its heartbeats wait in the same queue as that work.

| Resource | Today |
| --- | --- |
| Handlers | `Dispatcher::Dispatch` starts a task for each request. One whose caller has timed out still runs, and the caller sends a read again. |
| Output | Frames under 128 KiB, such as the record of a 64 KiB file, bypass the send window, and `TcpConnection::Send` queues without a limit. |
| Requests that wait | `request_queues_`, `postponed_requests` and `Session::backlog` are outside the memory budget. |
| Threads | `WorkerPool` has no limit for `kSizes` and `kBuffers`, keeps them until the unmount, and does not handle a failed start. |
| Retries | 46 delay constants in 42 files. `RetryBackoff` has three users and no jitter, and each epoch wakes all waiters at once. |
| A slow controller | After 0.9 s, heartbeats double and go to all controllers. After a failed watch they start 10 ms apart. Other calls repeat every 200 ms. |
| A slow peer | After 0.45 s, each waiting caller opens a new TLS connection to it. |

The prototype of [entry 2010](2010-relayed-calls.md#measurements) shows the danger: without CPU time, it kept 97% of the rate at 400 nodes, and with it 7%, until its probes had limits.

The tests cannot see any of this. The simulation charges no CPU time, the campaign has 3 to 9 nodes, and production has modes that start at 24 disks (footprints), 30 nodes (deferred lock messages),
40 (delayed and relayed home writes), and 64 and 128 (more stripes). With 300 µs charged for each task in a patched simulation, one fence took 18 to 27 epochs instead of 4 to 7.

## Invariants

| Name | Rule | The simulation checks |
| --- | --- | --- |
| `queues_are_bounded` | Every queue that a peer or a program can fill has a limit in bytes or entries, which is a constant or a share of the memory budget. | Each registers a `BoundedGauge`, which asserts its limit. |
| `retries_do_not_amplify` | A caller has at most one attempt in flight for each destination and operation. After n failures it waits 2^n × 2 ms, up to 0.5 s, times a random 0.5 to 1. | A node that is 5 times slower gets at most 1.5 times the requests that it got before. |
| `liveness_is_not_queued` | A heartbeat, its answer, a map's installation and a probe wait for at most one turn of other work. | Their delay in the run queue; no fence of a node at twice its capacity |
| `overload_ends` | Within 5 s after the offered load falls below capacity, latencies are as before. | The same scenario |

## Options

| Option | Outcome |
| --- | --- |
| Stop reading the socket | A foreground connection carries the responses to this node's own calls too, so two busy nodes would deadlock. |
| One limit on all handlers | Lock exchanges and watches wait for other requests, which would then not be admitted. |
| Credits for each sender | Nothing is refused. But a budget divided by 2,000 senders is less than one block, so credits would need their own protocol. |
| **A limit at each sender, and a refusal at the receiver, for block requests only** | Chosen. They have nearly all the bytes, and their callers already repeat them. |

## Design

| Resource | Bound | At the bound |
| --- | --- | --- |
| Block requests at the receiver, including those that wait for an epoch | An eighth of the memory budget, but at least two of the largest messages. Each counts its size or its response's, plus 4 KiB. | `kBusy`, before any effect. Logs, replays and writes for a lock report have a separate quarter, so a failover does not queue behind reads. A handler that calls on, as the relay of home writes does, has its own share too. |
| Block requests at the sender | 64 or 4 MiB for each peer and channel | The caller waits, before it encodes. |
| A request whose caller has given up | `RequestPrefix` gains the remaining timeout. | It is dropped if that has passed in the receiver's queue. |
| Output of a connection | Follows from the two above, but for a peer that reads nothing. The limit is twice the sender's bound plus the largest message. | The connection is closed, which fails its calls. |
| Lock messages that wait | 1 MiB for each client, and a sixteenth of the master's budget in all; one batch is always accepted from a client that the master awaits | The stream does not acknowledge further batches, and the client repeats them. |
| Barriers; relayed calls | See [2011](2011-one-barrier.md#the-barrier) and [2010](2010-relayed-calls.md#routes). | |
| Threads of `kBuffers` | 64 | Further work waits. |
| Threads of `kSizes` | Such work can wait for more of its kind, so a fixed limit could deadlock. One more thread starts only after no job has ended for 100 ms, up to half of the unit's `TasksMax`. | An error in the log and a health warning. A failed start leaves the job queued, and is repeated. Threads end after 60 s without work. |
| Heartbeats | Two in flight for each controller. The search's interval starts at 10 ms only once in 5 s. | The next is skipped. |
| A slow peer's probes | One on each existing connection; [2010](2010-relayed-calls.md#routes) deletes the rest. | |

**Retries.** `RetryBackoff` moves from `block` to `cluster`, gains the jitter, and replaces each fixed delay after a failed call. Intervals of periodic work stay. A new epoch ends the delay only if it has changed the group or node that the caller names.
`kBusy` counts as an answer, so it never leads to a report or a change of route. A read that gets it tries the other replica once.

**Priority.** `EventLoop` gets a high-priority queue beside its low one. A task inherits the priority of its scope. The control connections, `ClusterMember`'s internal scope, the controller and probes use it. It is drained first in each turn, for at most half of the turn.
A probe on a busy foreground connection is still read behind that connection's earlier frames, but their handlers no longer run first.

**The service's unit.** By the code, `CPUWeight` ranks the node only within `system.slice`, and `SetRealTime` ignores a failed demotion, after which the node stays `SCHED_RR`. Use a top-level slice; keep `SCHED_RESET_ON_FORK`, and check the result.

**Beside 0.3.0.** `kBusy` is a new enumerator, and needs level L. Below it the receiver refuses nothing, and only senders limit. The timeout is an extension that an old node skips. All else is local.

**Crashes and fences.** Every permit is a local object that a destructor returns, so a cancelled handler or a closed scope leaks none. A refused or dropped request has had no effect, which its caller must already allow for after a timeout.
A fence drops the fenced sender's waiting requests at once. A write that some replicas have refused is repeated whole, like one whose connection failed.

## The campaign

Existing seeds keep their faults and their timing. Seeds from 500,000,000 on add:

| Addition | How |
| --- | --- |
| CPU time | `SimulatedMachine` overrides `OnTaskSwitch`, and advances a `busy_until` by 0, 30 or 300 µs for each task; one machine in ten is 5 times slower. Its next turn and the frames that it sends wait for that time. The prototype of 2010 charged calls in this way, in ten lines. |
| The large modes | `ScaleThresholds` in `NodeOptions` replaces the constants of `FootprintTracker`, `MessageStream`, `WriteBackQueue` and `ChooseStripeCount`. It is no user's setting. Each seed lowers each threshold with a chance of a half. One seed in 50 has 40 nodes and the real values. |
| Partial link failures | The changing links of `LinkFailureScenario`, in either direction, with connect filters and frame size limits |
| Terminated ephemeral nodes | One every 0.5 to 4 s, each replaced under a new name |
| Concurrent commands | Two or three of stop, restart, maintenance, drain, snapshot and `fsck`, beside a failover; checked by `exit_code_is_true` |
| Coverage | A test fails unless, over its seeds, a counter of each mode and of each bound above is not 0. |

## Cost at 600 storage nodes and 1,400 without disks

A request pays two counter updates and up to 7 bytes. The senders' limits allow 2,000 × 4 MiB toward one node, so it is the receiver's limit that protects it. A refusal costs it a frame and the request's bytes.
If all 2,000 senders are refused, they repeat 5,300 requests a second at the longest delay. For writes of 64 KiB that is 350 MB/s, so `kBusy` carries a delay: the receiver's estimate from its number of refused senders, up to 2 s.
A failover's 3.15 s are unchanged. **Whether these bounds bring the 6.5 s under 6 s is unknown:** a closed loop of 32 threads has bounded queues already, and that publish may have waited for a slow machine. Trace it after O2.

## Deleted

The fixed retry delays; `FarmOptions::footprint_min_disk_count` and `SetMinDiskCount`, which `ScaleThresholds` replaces.

## Steps

| Step | After | Files | Test |
| --- | --- | --- | --- |
| O1 | | `sim_runtime/simulated_machine.*`; new `base/bounded_gauge.h` | New `sim/overload_test.cc`: twice the capacity for 30 s, with the four invariants as expected failures |
| O2 | O1 | `runtime/event_loop.*`, `runtime/task_scope.*`; its users through the owner of [R2](2010-relayed-calls.md#steps) | The event loop's test: order, and no starvation of other tasks; `liveness_is_not_queued` |
| O3 | O1, the schema | New `block/request_admission.*`; `block/block_server.cc`, the block client; `rpc/dispatcher.*`, `rpc/remote_channel.cc`; `lock/client_sessions.cc`, `lock/message_stream.h` | `queues_are_bounded`; a failover during the overload; two nodes that saturate each other. Then the publish benchmark. |
| O4 | | `fuse_linux/connection/worker_pool.*`; the priority governor; the unit in `packaging/` | 1,000 blocked jobs; a failed start under `RLIMIT_NPROC` |
| O5 | | New `cluster/retry_backoff.h`, first. Each file's owner then converts its delays; the rest go last, one layer a commit. | `retries_do_not_amplify`, for a slow peer and a slow controller |
| O6 | Each fault after its fix | New `sim/farm_faults.cc`; `sim/fault_campaign.cc`, `sim/fault_injector.*`; one line in each of the four users of `ScaleThresholds`, as part of the schema | The coverage test, and 2,000 seeds |
