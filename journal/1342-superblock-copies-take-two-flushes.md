# The copies of the superblock take two flushes

**Problem.** Entry 926: all three copies shared one flush, so a device that garbles the sectors that it is writing at a power loss could lose them all. A power loss of a whole site can do that to both replicas of a group.

| Option | Outcome |
| --- | --- |
| Write only some copies at each checkpoint | Not built. The others would name pages that have been freed, so one bad sector would cost the disk. |
| **Flush the first copy before the others are written** | Chosen. A checkpoint takes 3 flushes instead of 2, at most every 2.5 s under light load. No `close` waits for a checkpoint. |

Entry 926 withdrew this because a test counted the flushes, and two others depended on the timing. A count that a test merely records is no reason to risk a disk.

**What remains.** If a power loss garbles the second and third copy, and another garbles the first during the next opening, the disk fails.
