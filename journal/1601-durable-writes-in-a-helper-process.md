# Durable writes of a busy node run in a helper process

**Problem.** [Entry 1403](1403-real-time-priority.md) withdrew synchronous writes, because a thread that waits for a hung disk keeps its process alive. On three nodes of Linux 7.3 they had gained nothing.
On 16 nodes, 32 vCPUs and Linux 6.18 they do. These are medians and ranges of three alternating runs of `end-to-end --busy`, on a host that stole CPU time:

| | Per second | `close`; `rename`, ms |
| --- | --- | --- |
| 0870ca8 | 826 (797-828) | 13.6; 19.4 |
| ada69e7c, with io_uring | 1,846 (1,296-1,907) | 10.4; 10.8 |
| The same, with synchronous writes on threads | 2,258 (2,050-2,568) | 6.3; 6.9 |
| MooseFS | 1,610 (1,550-1,960) | 14.7; 6.2 |

The inferred cause is that an asynchronous `RWF_DSYNC` write to a file flushes in a kernel worker of normal priority, which waits behind the renders before and after the flush.

| Option | Verdict |
| --- | --- |
| Threads with their own descriptor table | The sockets and the mount would be released, but the process id stays, and systemd waits for it. |
| A higher priority for the kernel's workers | A machine-wide setting. |
| A program of its own, with a shared ring | One more copy of each byte, and a protocol. |
| `CLONE_VM` with `CLONE_VFORK` | The waiting thread is in state `D`. It would raise the load average, and block `SIGSTOP` and debuggers. |
| **`CLONE_VM`, while the creating thread waits in `wait4`** | Chosen. The child runs the thread pool's loop unchanged, with that thread's local storage. Private futexes work, because they are keyed by the address space. |

- Only durable writes and flushes use it. Few of those are concurrent, so a disk has one or two helpers. They are 92% of the writes of `end-to-end`.
- The death signal is `SIGCONT` with a handler. After `SIGKILL` the helper would free the node's memory before closing the disk, whose lock a restarted node needs.
  A write in progress still keeps that lock, as with io_uring.
- The cost: `ps` shows the node's size once more per helper. Two tests that count processes or add up their sizes had to skip them.
- Sanitized builds use the thread itself, so ThreadSanitizer checks the queue but not the `clone`.
