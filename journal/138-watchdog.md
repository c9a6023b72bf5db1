# Replies that outlast the lease of a paused node

**Problem.** Entry 075 left two cases in which a caller starts a reply's timeouts too late.

**The caller sleeps for memory.** Counting every uninterruptible sleep as "has not run" can deadlock, since the thread may wait
for a directory lock. `PF_MEMALLOC` misses cgroup throttling. The only allocation between a reply and its timeouts is the new
inode, so the node asks the kernel whether it has that inode, with a `NOTIFY_STORE` of no bytes. The other sleep there is for
a page lock, when the attributes have changed; such a reply gets no entry timeout. Only unit tests cover these two rules.

**The node is paused, and the caller is starved until a peer has changed the file.** `test_starved_callers.py` reproduces it:
a descriptor read `old` after the peer had closed `new`.

| Option | Verdict |
| --- | --- |
| An io_uring timeout linked to the notification | Completions need the submitting task, which is stopped. |
| A thread | `SIGSTOP` stops it too. |
| `fork` without `exec` | Keeps a copy of the node's memory. |
| **A child process, a shared table of pending replies and a shared timer** | **Chosen.** 2 MiB, and no wake-up while the node re-arms the timer. |

The first version also invalidated all names, which needs Linux 6.16. Writing the test showed that to be unnecessary: the kernel
uses a name only after a permission check, which needs the attributes of its directory.

A suspended machine stops the watchdog too, and the kernel's tick counter with it. No user-space program can act before the
first system call after a resume, so that case is an assumption about clocks.
