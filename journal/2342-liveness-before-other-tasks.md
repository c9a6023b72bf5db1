# Liveness runs before other tasks

**Problem.** Each step of a heartbeat waited in the one run queue. In the simulation, a node whose tasks wait for 0.9 s lost its lease in 40 of 40 seeds.

| Option | Verdict |
| --- | --- |
| The loop remembers the running task's priority, and a new waiter takes it | On paper: a map's installation spawns resyncs and lock reports, which would keep that priority. |
| A flag in each promise | On paper: every combinator would have to pass it to its scope. |
| **A second `EventLoop` object that shares the first one's timers and metrics** | Chosen. A task already inherits its loop from its awaiter or its scope, so `RaisePriority` replaces one pointer. |

The whole controller has that priority, and not only its rounds, so that a round overtakes none of the handlers that the previous one has woken.

The heartbeat's delay is also what starts a measurement for [demotion](../docs/slow-nodes.md). It is therefore recorded by an ordinary task, after one pass through the queue.

**Result.** That node keeps its lease for 30 s in 40 of 40 seeds. On the active controller, all nodes keep theirs for the 4 s of the test, in 40 of 40.

**Wrong guess.** The controller was expected to last for 30 s too. It is demoted and hands over its term, but then loses its own lease. By reading, the cause is that a controller saves each epoch before it installs it, with ordinary tasks.
Priority for its local calls and its outgoing handshakes did not change that.

**Not built.** A limit of two heartbeats in flight. Their timeout already bounds them at about 25 for each controller, and after an outage the limit would leave only old heartbeats, whose leases have nearly ended.

**Not measured.** The longest publish without a fault on hundreds of saturated machines.

**Tests.** `PriorityTest` and `OverloadTest`.
