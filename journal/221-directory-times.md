# The times of a shared directory

**Problem.** A node without S reported the current time as a striped directory's `st_mtime`, for up to two minutes after the last change, and
then the stored time. `tar` failed with "file changed as we read it", and the time went backwards.

The kernel sends the same GETATTR for `stat` and for the permission check of a path walk (`fuse_perm_getattr`). The first request therefore
either waits for all writers, on every publish, or guesses. All options but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| Ask every writer | Adds a round trip to each publish, and one paused writer stalls all path walks. |
| Writers push their times | 400 readers, 32 directories and 20 updates a second make 256,000 messages a second. |
| Guess the latest known time | Python's importer then misses a new module: a stale answer is worse than a late time. |
| Guess the present, and remember it on this node | The time decreases when the lock is evicted, and nodes never agree. |
| Guess the present, log the guess like a change, and stop guessing early | Chosen. |

Guessing ends when one node takes X and stores the latest time in the inode. Three events cause that, none of them on the publish path: an
`opendir`, a request for attributes that no lookup follows, and the last writer's release of an unused IX. Without the third, a `stat` on the next
morning would become the directory's time.

**Wrong guess.** The time blocks at their master looked like a free test for idleness. They go home 0.2 to 4 s late, so `ls -l` during a burst
would have revoked every writer again and again. The node asks up to 16 writers instead, and stops at the first active one.

The block with the highest version need not have the latest time, because the versions of concurrent writers are not ordered by time. The load now
reads all blocks that are newer than the inode. After a directory is settled there are none.
