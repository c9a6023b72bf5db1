# A displaced disk keeps its copy while a replica is damaged

**Problem.** Entry 1000 made replicas ask for their placeholders sooner, but left a race: if those requests failed or were slow, the displaced disk dropped the group, and the last valid copy with it.
`DamageTest.DisplacedDiskKeepsLastValidCopy*` forces that with reads of 3 s, and lost the block on both replicas.

| Option | Outcome |
| --- | --- |
| Repeat the requests before a resync ends | Not built. A block that no disk has would keep the group degraded, and a replica that is not the source still races. |
| Record the online disk in `absent_disks` | Rejected by reading. The planner assigns a serving absent disk again, which displaces another. A permanently lost block would move the group forever, and a former substitute would get a full copy. |
| Keep the past write sets while a replica reports damage | Works: `MayDropGroup` and `RepairBlock` already honour past members, also in the previous release. But each restart adds sets. |
| **The same, with one set for each retained disk** | Chosen. A draining disk becomes an absent disk instead, so that its drain does not end. |

A replica that has not reported to a new controller counts as damaged until it does.

**Side effect.** Overlapping lost ranges were reduced to their intersection only without past write sets, which would now have waited for each other. That step now requires complete replicas.

**Cost.** A group with a permanently lost block keeps its surplus copies until the file is deleted or the loss is accepted.

**What remains.** Damage that no read, resync or scrub has found yet is not reported, so it retains no copy.
