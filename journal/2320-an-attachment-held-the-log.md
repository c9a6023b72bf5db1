# An attachment in an unavailable group stopped every commit of its node

**Found by** independent, model-run testing. A node without a disk closed a file of 20 KB just after both replicas of its log had failed. Its log moved, but every later change there stalled, and then the peers that needed its locks.
With a snapshot, no race was needed: the next pre-image got its number from the pool of the failed group. [Entry 2013](2013-stalls-stay-with-their-calls.md) has the first design, step S4.

**Cause.** A record is durable only after its attachments, and records become durable in order.

| Option | Verdict |
| --- | --- |
| Spill slots in the log's range, listed in the record and in each checkpoint (entry 2013) | Not built. It needs two added fields, and its own rules for moves, trimming and recovery. |
| **Make the attachment an ordinary block of its record** | Chosen. The size of a record already counts its attachments, so it fits. Checkpoints, moves, write-back and replay then carry it like any block that is not home, and no stored structure changes. |
| Encode a sent record again in the same group | Unsafe. A slot's blocks may come from different copies, so a merge could mix two encodings. |
| Discard the slot first | Unsafe. A tombstone on one replica would hide the copy that a first recoverer has replayed from the other, and has rewritten with its old version. |
| **Move the log, then encode it again** | Chosen. The failure has usually moved it anyway. |

**Order.** Readers of data and of snapshots ask no lock master. So `DependentBlocks` keeps every image of the attachment's transaction, and its later states, out of the write-back queue and of `CollectBlocks` until the attachment is home or discarded.
They are in a separate map, so an earlier state of the same block still goes home before a report, and a new master's report waits for none of them. A replay writes the attachments first, and the node's own reads wait for their home write.
A `close` finds that the data lacks redundancy, and rewrites it to another group as before. That discards the attachment, and so ends the wait.

**What the first design missed.** A busy writer fills the log's whole budget with attachments in the 3 s before the fence. Once spilled, those would have stopped all commits again, and above 63 MiB all checkpoints.
So spilled bytes do not count against the budget, up to twice its size, and commits wait while over 31 MiB of attachments are not durable. Four records in flight hold at most 16 MiB.

**Pre-images.** `PreImageAllocator` counts only the pools of writable groups as ready, and refills after a change of the map.

**Cost.** Nothing without a failure, except one vector for each record with attachments. While the group is unavailable, each checkpoint of that node repeats the spilled bytes, once a second and up to 31 MiB.
A node that crashes meanwhile is replayed only when the group returns, as with metadata; before, its stalled records were lost instead.

**What remains.** A directory whose pre-image was in flight at the failure waits for that group. Below feature level 4 nothing is spilled, because 0.3.0 would replay without the order.

**Tests.** `SpillTest`; `CrashTest.DuringSpill`, with a power loss or a fence after every twelfth event of the move; `SpilledAttachmentTest`, which stalls at level 3 and reads an absent block without either rule of order.
Both scripts that showed the bug pass on real processes.
