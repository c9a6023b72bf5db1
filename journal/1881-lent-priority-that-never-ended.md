# A lent priority that never ended

**Problem.** On 400 one-core machines with a busy loop each, five of about 60 restarted nodes joined, fell silent within a second, and stayed so. Their logs had no error.
Those restarts overlapped a rack's power loss, so four groups became unavailable, and publishes on every node waited for up to 281 s. No file was lost.

**Cause.** A grace period lends real-time priority to each runnable thread that has not been scheduled (1640): a worker at priority 1 waits for 1 ms on a priority-inheriting futex that names the thread.
The kernel removes a waiter only when the waiter itself runs after its timeout. The busy loop had the same priority by then, and no time slice, because its policy was still `SCHED_OTHER`.
So it kept the only CPU from the waiter and from the node's event loop. `ps` showed the loop at priority 41, and three runnable threads of the node behind it.
Setting the waiter to `SCHED_OTHER` with `chrt` released exactly those five nodes.

**Why one machine missed it.** With several CPUs, the kernel moves the waiter to another one. The unit test's thread also slept as soon as it saw the priority.
The untraced hang of 30 s in a grace period (1640) fits this cause, but was not reproduced.

| Option | Result |
| --- | --- |
| A higher priority for the waiter | The thread inherits that too. Not built. |
| Lend only to threads of idle policy | A starved thread of normal policy needs it too, and an idle one can also spin. Not built. |
| Set the thread's own policy, and restore it | The setting outlasts a killed node. Not built. |
| **A second thread of priority 2 takes the waiter's priority away after 2 ms** | The kernel recomputes the inherited priority in that call. It costs one thread start and 2 ms per starved thread. |

`SpinningThreadLosesPriorityOnTheCallersOnlyCpu` fails after 60 s without the fix. The repeated run is in 1880.

**What remains.** If the node is paused or killed within those 2 ms, and has one CPU, the thread keeps the priority until it blocks, or the node resumes.

**Wrong guess.** I first took the five nodes for victims of the unavailable groups. They were the cause.
