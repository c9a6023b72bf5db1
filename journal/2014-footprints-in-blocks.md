# Footprints are stored in blocks, not at the controller

**Status.** Not built: [witnesses](2322-footprints-are-stored-at-witnesses.md) store the footprints instead, and footprints still overflow. The measurements are of 0.3.0. Everything about the design is reasoned from the code. [Entry 2016](2016-order-of-the-availability-work.md) defines *level L*, the invariant monitor and who edits which file.

## Problem

No single server may be in the path of a publish. From 24 disks on, a node declares each new entry of its [footprint](1682-footprints.md) to the active controller, and its ordered log waits for the answer.
Independent, model-run testing paused the controllers for 1.5 s. A publish into a known directory took 0.004 s, and one into a new directory 1.51 s. Another process's publish behind that took 1.31 s. With 23 disks, all took under 0.006 s.
Each rename onto a contended name made 2 to 5 declarations.

The controller is also a poor store:

- A failover after the event loses the footprints of the dead nodes.
- To protect it, a footprint overflows at 1,024 entries, which about 16 shared directories fill. The main benchmark has 32.
- A master asks only if its own tracker has started, 0.5 s after its join, and only once. After a crashed node had been started again, 8 of 15 reads of its old files stalled.

The only other call that a log makes to the controller is `SetLogGroups`: at the start of the incarnation, and after a change of a write set.

## Invariants

| Name | Rule | The simulation checks |
| --- | --- | --- |
| `footprint_before_record` (exists) | Before a record is sent, each footprint group that the map names has either a durable footprint that covers it, or has never been sent one. | At each record, against the replicas' stores |
| `footprint_read_after_fence` | A footprint is read only from a complete replica that has installed its owner's fence, and only from a group that the map names. | At each read |
| `publish_calls_no_controller` | While the map is healthy and no node joins or leaves, a controller serves only heartbeats and watches of the map. | The counters of the other methods, with 3, 24 and 130 disks, new directories and contended names |
| `footprint_limits_stall` | An unavailable log blocks only its footprint, also after a failover of the controller or a restart of a master. | `FootprintTest`, with those two events added |

## Options

The chances are for the loss of a random tenth of the storage nodes, which leaves about 10 logs unreplayed ([entry 1842](1842-what-waits-after-a-tenth-is-lost.md)). One log without a footprint blocks every group whose master has failed.

| Option | A given footprint is lost | Outcome |
| --- | --- | --- |
| Declare without waiting | | A master would serve a block that the log has changed. That is a wrong answer. |
| No footprints | Always | 18 to 20% of the publishes were blocked, against 2 to 3%. |
| In the log's own groups | Whenever the log is | Useless, except for a log whose replay waits for another group |
| In the memory of two other nodes | 1% | No flush. But a witness that restarts or leaves needs its own handover, fencing and map edits, and a power loss of the farm erases all. |
| A block in one other group | 1% | One such event in ten has a log without a footprint. |
| **A block in each of two other groups** | 0.01% | Chosen. Replication, substitutes, repair and fencing exist already. |

## Design

**Location.** `IncarnationRecord::footprint_groups` names two groups. The node chooses them like a log's group: healthy and not slow, with no node in common with each other or with the log's groups, and in other failure domains where possible.
That is a preference, and safety does not depend on it. The block is index 254 of the incarnation's [log range](../docs/log-format.md#addresses), which is unused. It has a new format tag, the incarnation, its `join_id`, and the whole footprint or "unbounded".

**Write.** `FootprintTracker` keeps its revisions and its one request in flight. That request becomes a durable write of the block to both groups, with a new version. It starts when the lock is requested, as today.
Each image is whole, and covers every record that is not home when it is made. So any version from the last acknowledged one on is safe to read.

**Move.** At the start, and when a named group is not writable or has a slow replica, the node sends `SetFootprintGroups{groups}`, with a sequence number like `SetLogGroups`. Until it has installed that map, it keeps writing to the old groups.
If one is unavailable, records with new entries therefore wait for one epoch. It then writes to the new group, which had no block and so meant "unknown", and discards the old block in the background. An incarnation never names a group twice.
At the start no group has a block, so no record waits for the controller. The first image is "unbounded" until the earlier records are home, as today.

**Read.** If a replay has not ended 250 ms after its start, the recoverer reads both blocks and takes the first that it finds. It passes it to the controller, as `DeclareFootprintRequest` with the added field `subject`, and again in each new term.
Masters use `ListFencedFootprintsRequest` as today, but regardless of their own tracker, and repeat it each second while the incarnation is unreported. The controller is thus a cache, used only after a failure.
If the masters read the blocks themselves, a power loss of the farm would cost 600 × 2,000 reads, instead of 2,000.

A recoverer ignores a group that has lost blocks since the owner joined (`GetLastLossEpoch`), or has `may_have_old_disk`. An absent or corrupt block means "unknown". It discards the blocks with the log.

**Limits.** `kMaxEntryCount` rises to 8,192, or about 100 KB, which covers 120 directories of 64 stripes. The limits on new entries and writes in 10 s stay. A run of inodes ends with its pool; today it covers the start of the next node's.

## Beside 0.3.0

The map change, the block and `subject` need level L. Below it, nodes declare to the controller as today, so the fault and the promise both stay until the upgrade is complete.
When the level rises, a node first declares "unbounded" to the controller and awaits the answer, then names its groups. Otherwise the controller's copy would become too small. A recoverer's declaration replaces the owner's.
The sender's code for terms stays behind the tracker's `Controller` interface for as long as 0.3.0 is supported.

## Crashes and fences

| Event | Outcome |
| --- | --- |
| The owner crashes during a write | No record relies on the new entries. Either version is safe, also if the two groups differ. |
| It is fenced, but still runs | Replicas refuse its write, so its record is never sent. |
| It crashes after the map change, before the new group's first write | That group says "unknown", and the other is current. |
| It crashes before the old block is discarded | The map does not name it, so it is never read. It leaks, unless the checkpoint lists the group in `retired_groups`, whose log range a recovery discards. So list it there. |
| A replica of a footprint group is silent | A record with a new entry waits for that fence, 3.15 s, and so do the records behind it. |
| Both groups are unavailable with the log | Masters wait for the log, as after an overflow today. The recoverer keeps trying. |
| The recoverer or the controller fails | The successor reads or is sent the footprint again. |
| The whole farm loses power | Footprints now survive. |

## Cost at 600 storage nodes and 1,400 without disks

| Item | Calculated |
| --- | --- |
| A publish with no new entry | Nothing, as today |
| One with a new entry | Four small durable writes in parallel, in place of one call to the controller. It overlaps the lock request, and adds at most one flush. |
| All 2,000 nodes enter a new directory | 8,000 writes over 600 disks, or 13 each, in place of 2,000 calls to one event loop |
| The worst case | 32 writes in 10 s a node, of 100 KB to four replicas: 1.3 MB/s from that node. If the benchmark shows that, write additions as further blocks. |
| Periodic refresh | None. Today each node sends its whole footprint every 30 s, which is 67 calls a second. |
| Exposure | A first change depends on four more storage nodes. One silent storage node can delay the first changes of about 13 nodes; a silent controller delays those of all 2,000. |
| The map | Two group numbers for each incarnation, and one more change at its start, which can share the log's epoch |

## Deleted

The check of `IsStarted` in `GroupMaster::LoadFencedLocks`, and `FootprintTracker::ListFencedFootprints`, which moves to `Membership`. When the support of 0.3.0 ends: `term_id`, `is_addition`, `additions_`, `RequestRefresh`, `footprint_relay_`, and the merging in `FootprintRegistry`.

## Steps

| Step | After | Files | Test |
| --- | --- | --- | --- |
| F1 | | `lock/group_master.cc` (before [B5](2011-one-barrier.md#steps)); the run's end in `member/footprint_tracker.cc` | `sim/footprint_test.cc`: the crashed node is started again; the controller's first answer is an error |
| F2 | The schema | New `wal/footprint_store.{h,cc}`: the block, the choice of groups, the move. New `edits/footprint_edits.*`. `fsck` must accept the tag. | New `wal_testing/footprint_store_test.cc`: the first five rows of the crash table |
| F3 | F2 | New `wal/footprint_publisher.*`, which watches the map for its node's recoveries; `controller/footprint_registry.cc`; the discard in `wal/recovery.cc` through the owner of [S4](2013-stalls-stay-with-their-calls.md#steps) | A failover after the loss; a lost group; the whole farm |
| F4 | F3 | `member/footprint_tracker.*`: the switch at level L, and the limit | The rise of the level with a crash at each step; `publish_calls_no_controller`; 1,000 seeds from 90,000,000; the event `tenth` against entry 1842; on real processes, a publish into a new directory while the controllers pause |
