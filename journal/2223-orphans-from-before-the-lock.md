# An orphan that was forked before the lock overwrote a peer's data

**Found by** earlier testing; it remained after [entry 1903](1903-tag-for-orphans.md). Only processes that were forked after the grant inherited the holder's tag.

**Fix.** Two exact relations are added:

- The first grant to a process also tags its present descendants, which `/proc/PID/task/TID/children` lists. A descendant with another limit or another holder's tag keeps it.
- A session's leader counts as an ancestor of its members, because only `fork` adds a process to a session. This covers a service or a batch job that takes the lock itself.

**Rejected.** A process group proves nothing: a shell puts siblings into one. Tagging each process that opens a file for writing would replace the tags of real holders, and cost every publish two system calls.

**Cost.** One listing and one read for each thread of the holder and its descendants, on the event loop, once for each process. One `getsid` for each ancestor, only while a lock is lost.
A descendant now has the tag of its nearest holder even if it was forked earlier, so it is missed if that holder exits while an outer one keeps a lock.

**What remains.** A process that was already an orphan at the grant, in a session that the holder does not lead. The kernel keeps no trace of its ancestry, and [fork events](1542-fork-events-for-orphans.md) get lost. It is the expected failure `before_grant`.
That case's script could take the lock before the orphan's parent had exited, so it now waits for the exit.

**Tests.** `test_orphan_that_was_forked_before_grant_changes_nothing`, `test_orphan_in_session_of_holder_changes_nothing`.
