# Three replies counted as applied too early

Each was known from an expected failure in a unit test. None has been observed on Linux.

| Case | Old proof | New proof | Test |
| --- | --- | --- | --- |
| A first lookup reclaims memory for its inode, so an invalidation misses it | 0.5 ms of CPU time | The invalidation is repeated until it finds the inode, or FORGET arrives. | `FirstLookupTest` |
| Before Linux 6.14, a revalidation begins before a directory's move | 0.5 s | A grace period: each runnable thread of the machine has slept, sent a request or used 0.5 ms. At least 0.2 s follow for queued requests. | `NameRetryTest.RevalidationFromBeforeMove*` |
| A thread is preempted between `prepare_to_wait` and its check for the reply | State `S` or `D` | `wchan` is not 0, which `get_wchan` reports only for a thread that has left the run queue. | `ProcessStatusTest.Preempted*` |

## Reading `wchan` can block

It takes `exec_update_lock`, which `execve` holds while it closes files, and that close can wait for the node.

| Option | Result |
| --- | --- |
| Read `syscall` instead | Rejected: it takes the same lock, and also waits until a preempted thread has run. |
| End the wait at the thread's next request | Not enough: before its FLUSH, the thread can wait for an inode's lock whose holder waits for this read. |
| **Omit the read while `status` shows no program text, and repeat a read that takes 0.5 s** | Chosen. Such a thread's sleep counts as before. The repetition covers an `execve` that starts between the two reads. |

## What remains

- FORGET does not name the reply that it counts. If that of an earlier kernel inode is still queued when the node creates its record anew, CPU time is
  again the proof for the first lookup.
- The grace period does not wait for a thread that sleeps for memory between finding an entry and sending its request.
- A starved thread anywhere on the machine prolongs the grace period, during which each thread's first revalidation of the moved entry is repeated.
