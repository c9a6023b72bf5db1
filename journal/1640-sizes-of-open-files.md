# The size of an open file: a refresh at `close`, and a grace period that ends

Figures are from single runs on four cores of a loaded machine with Linux 7.3.

## The old size in `sendfile`, AIO and `copy_file_range`

[Entry 1440](1440-old-sizes-and-pages-without-a-request.md) left one design unbuilt: the writer's `close` refreshes the peers that have the file open, as a `chown` does.
It is built. The query of the lock's master and the calls run beside the flush, so they add time only if a peer has a read-only descriptor.

- A publish sends nothing: its node has created the file, and has held X ever since.
- OPEN stays cached after the last `close`. A node that is called without a handle gives it up, or each `echo >> log` would call every earlier writer.
- Unlike the withdrawn refresh after a move, this one changes no name. It runs what the follower's node would have run a second later.

A `write` without a `close` still leaves the old size. It would have to wait for every follower, and hand its lock to them, once per line.

## The grace period beside starved jobs

A grace period waits for every runnable thread of the machine ([entry 1441](1441-timeouts-for-file-attributes.md)). Beside four `SCHED_IDLE` jobs on a busy core, that took 2 to 3 s.

| Option | Result |
| --- | --- |
| Prove that no thread holds the last page: `POSIX_FADV_DONTNEED`, then `cachestat` | Built. A peer's append and the next read took 2 ms. But an absent page proves nothing: the kernel drops it by force before a local direct write, and after a new modification time. A long `read` can also take the page after the proof, so the next append needs another. The prototype ran no grace period in 700 appends, although a thread was preempted in each. |
| No timeout for an open file whose last page is partial | On paper: that is nearly every file, and a cached `read` would cost 26 µs again. |
| **Priority inheritance** | Chosen. 0.12 to 0.30 s in seven runs. |

The wait is a priority inversion, so the node lends its priority, as RCU boosts a preempted reader. `FUTEX_LOCK_PI2` on a word that holds the thread's id does that until its timeout.
Unlike `sched_setattr`, it leaves nothing to restore after a crash. It decides nothing about the thread, so it cannot give a wrong answer.

An eighth run did not end within 30 s, and was not traced. Earlier that hour, other tests on the machine had real-time threads that got no CPU for minutes, and two runs without the change hung on those.
