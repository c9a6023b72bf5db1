# Changes in an unavailable group stopped all commits

**Found by** the independent test of the known issues. After `setxattr` on a few hundred open files of unavailable groups, a write in a healthy group stalled.
The script passed for a while only because [`fsync` stalled](693-fsync-waited-for-a-lock-master.md) before those calls.

**Cause.** Blocks that cannot go home stay in the log's memory, and all groups share that budget.

**Fix.** Once half of the budget is in use, taking an inode's cached exclusive lock waits while its group accepts no write, as a request for an uncached one does.

**What remains.** Tombstones of file data, and entries of a directory whose inode is available, still enter the log. At about 200 B each, it takes tens of thousands to fill the other half.

**Cost.** Those calls wait earlier.

**Tests.** `UnavailableInodeTest.ChangesLeaveLogMemoryForOtherGroups`, `tests/reproductions/disks/known_k18_stalled_group_stops_all_commits.py`.
