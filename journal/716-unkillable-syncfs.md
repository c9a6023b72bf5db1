# A stalled `syncfs` could not be killed

**Found by.** An independent test of the [fix for `syncfs`](710-syncfs.md).

**Symptom.** During an outage, `sync -f` survived `SIGKILL`.

**Cause.** The caller waits uninterruptibly for the flusher thread, and the request names only that thread.

**Fix.** While the request is stalled, the node looks in `/proc` once a second for threads that wait for a flusher. If all of them have been killed, it replies.
The sentinel is dirty again by then, so the next call waits too. The node cannot tell whose work the flusher is doing, so one live caller keeps the killed ones waiting.

**Test.** `pages_stalled_syncfs_cannot_be_killed.py`.

**Cost.** The scan, during such a stall only.
