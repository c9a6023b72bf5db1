# Fork events do not find every orphan of a former holder

**Problem.** An orphan without the locked descriptor has no link to its holder in `/proc`. [1370](1370-which-known-issues-have-no-fix.md) proposed the process connector.

**Prototype.** A thread received the fork events, and stored each parent in a mapped file on tmpfs that survived a restart. `FormerHolders` added those parents to a caller's ancestors. It was not kept.

| The orphan is forked | Its `mkdir` |
| --- | --- |
| Before a fence, or before a crash | Is refused, so `test_orphan_without_descriptor_changes_nothing` passes. |
| While the node is down | Succeeds: nothing receives the event. |
| During a pause, after 300 other processes have run | Succeeds: the default socket buffer has overflowed. |

The thread used 35 µs of CPU time per fork of the machine, in each of three runs of 2,000 forks on a loaded development machine. Subscribing only while an exclusive lock is held would not spare a renderer's machine,
where one idle holder, such as a scheduler's agent, suffices. It would also miss a fork from before the lock.

**Decision.** The bug stays open. A larger buffer only moves the third case, and the second needs a listener that outlives the node. After lost events, the node could only refuse every orphan, which fails processes that held no lock.
