# Callers that apply a reply late

**Problem.** `fs/fuse/dir.c` turns a reply's relative timeouts into deadlines in the caller's own thread, when it next runs.
The adapter allowed 20 ms for that. Renders saturate the CPUs, so a longer delay is ordinary, and it gave wrong answers.

**Reproduction.** `tests/test_starved_callers.py` pins a real-time caller under a real-time hog of higher priority. Five of its
first seven cases failed on Linux 7.3:

| Reply | Peer's change | Why it survived |
| --- | --- | --- |
| A directory's revalidation | rename, 0.1 s later | The late reply undid the expiry notification; revalidation takes no directory lock. |
| A miss; a file's revalidation | create; unlink, 1.4 s later | The record had expired, so no notification was sent. |
| A first lookup; a revalidation | write, 1.4 s later | The same for attributes, which the first report had not suspected. |

Some kernels from 6.19 on also look the name up before they lock the directory in `fuse_reverse_inval_entry`, so there a
notification does not wait for a lookup in progress. The fix does not rely on that wait.

| Option | Verdict |
| --- | --- |
| A larger margin | Moves the bound, and delays every directory rename by it. |
| No timeouts | Sound, but a warm `stat` costs 1,030 µs instead of 2. |
| `INC_EPOCH` at every revoke | Sound for names, because the epoch is read before the request. It discards every path and closed file's pages, and needs 6.16. |
| Drop entries instead of expiring them | Breaks `getcwd`, and does nothing for a record that has expired. |
| **Know when the caller has run** | **Chosen.** |

A thread has one synchronous request at a time, so its next request proves that it has applied the last reply: one hash
insertion and one removal. Otherwise `/proc` decides, at a revoke or after 100 ms: the reply made the thread runnable, so it has
run if it sleeps now, or has used 0.5 ms of CPU time since the first check. Timeouts count from that moment. A revoke of names
waits for it, and after 100 ms uses `INC_EPOCH`. A reply that could outlast the lease is invalidated. The fixed 20 ms delay of a
directory's revoke is gone. The cost on the publish path was not timed.

- An uninterruptible sleep counts as having run. Waiting for it could deadlock: the thread may be waiting for a directory lock
  whose holder waits for this revoke. So a caller that sleeps in reclaim for over 1 s while applying a reply is not covered.
- Nothing can help while the node itself does not run, because the protocol has no absolute deadline.
- **Wrong guess.** A read of `/proc/PID/stat` was expected to block on a caller that is stalled in the `FLUSH` of close-on-exec,
  and so to hang the event loop. A test of it passed.
