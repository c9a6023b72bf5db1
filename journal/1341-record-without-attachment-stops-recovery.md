# A record whose attachment is gone stops the recovery

**Problem.** Entry 1003: a recovery took a lost attachment for a discarded one and replayed its record, so the file gave `EIO` (seed 200201638).

| Option | Outcome |
| --- | --- |
| End the log before that record | Rejected. If the intact disk is an old copy, acknowledged records vanish silently. |
| **Treat an attachment with neither a block nor a tombstone as corrupt** | Chosen. The recovery stalls, writes the earlier records home, and waits for `accept-loss --log`. |

Entry 1003 objected that a full substitute drops tombstones. It does so only below the horizon, which the unrecovered log holds back.

**Wrong guess.** The detection alone looked sufficient. On the seed it was a deadlock: the log held the horizon, so the damaged range was never refilled, so `accept-loss` could not scan the group and refused to give up the log.
Any unreadable log beside a recent damaged range had that deadlock. The scan now uses another complete replica while a log awaits recovery.

The readable prefix used to be skipped if an attachment was corrupt. It now ends before that record.

**The simulation's checker.** This stall and that of entry 707 are correct, but failed their seeds. Excusing the seeds, or every stall with a corrupt block, would hide other bugs. The checker instead requires, from its own records and copies of the disks:
the record was never acknowledged; no disk has a valid copy of it or of one of its attachments; it was sent to exactly two replicas, and both have restarted since. It then runs `accept-loss --log`, which may only free orphaned blocks,
and applies every usual check. Seeds 273100585, 200001345 and 200201638 passed that way, until the additional flush of entry 1342 changed their timing. `UnreadableLogTest` constructs the cases.
