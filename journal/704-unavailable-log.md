# An unavailable log stalls groups that are available

**Found by** the independent test of the known issues. It stays open.

**Symptom.** Both nodes with one storage node's log crash. Reads stall in the other groups that those nodes mastered, although each has a live replica.

**Cause.** Only the failed master knew which locks the failed node held in such a group, and which blocks it had staged. The log can have a later state of any of them, so an answer could be stale.

| Design | Why it was not built |
| --- | --- |
| A node records in a group that it has begun to write there | A storage node writes to all groups that it masters, which are exactly the stalled ones. |
| The new master serves the blocks that a live node has cached | It helps no other file. |
| A master copies each exclusive grant to the other replicas first, and they keep it until the horizon has passed its release | It is sound, at a round trip per grant. It needs a new part of the lock protocol, with a transfer to each new replica. |

**Failed attempt.** Each log was placed in groups without a replica on its own node, so that no two crashes take a node and its log. The script was changed to crash the two replicas of the node's inode group.
None of 15 reads stalled if the node was idle, against 4 before. But 4 stalled again if it had just closed a file: the replay then waits for that file's group, and holds every lock meanwhile.
The placement also separates small files from their record, which fails `DataPlacementTest.SmallFilesSpreadEvenlyAndNeedNoSecondFlush`. It was not kept.

**Test.** `tests/reproductions/disks/known_k18_unavailable_log_stalls_other_groups.py` is expected to fail.
