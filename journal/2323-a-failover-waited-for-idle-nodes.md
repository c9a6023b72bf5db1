# A failover waited for nodes that had never used the group

**Found by** independent, model-run testing. An ephemeral node whose mount was never used paused for 2 s while a storage node crashed. The longest publish took 1.9 to 2.0 s, against 0.09 s without the pause.

**Cause.** A new master serves once every incarnation has reported. It cannot know that a silent one has nothing to report.

| Option | Verdict |
| --- | --- |
| The master replicates the set of its clients ([entry 2011](2011-one-barrier.md), step B6) | Not built. Each first use of a group costs a serial round trip. In the main job, nearly every publish has two: its nodes make 200 publishes into 2,048 stripes. |
| The client declares each new group to its [witnesses](2322-footprints-are-stored-at-witnesses.md), up to a limit in 10 s | Built and measured. In `HotNameCostTest.RenameAndRead` on 64 nodes, a cold node's operation made 112.5 calls with a limit of 16, 85.6 with 4, and 80.3 with 2. Its bound is 80. |
| **At the first new group it declares "any group", and the true set after a quiet period** | Chosen. A burst costs three calls at its start and three after it. That operation made 75.6 calls. |

**No round trip is added.** The request and the declaration leave together, and `MasterRouter` holds back the master's answer until the witnesses have answered.

**A live node can start to use the group after the query.** Entry 2011 rejected a list at the client for this reason. So a witness remembers the epoch of each reader, and returns it with the next declaration.
The owner installs that epoch before it uses an answer, and so drops those of the former master. It is then like a node that joined later. The controller's answer to a dismissal has an epoch for the same purpose.

**Reads count too.** `staging_waits_for_master` relies on no node asking a former master once the new one serves. A master that stores a fenced node's locks counts as a user, because its successor needs its version.

**The master** learns who is missing from the controller's relay, which now answers 100 ms after the last report instead of after 500 ms. The master of file locks asks after 100 ms.
Both masters now use `BarrierState`, and that of file locks `RunBarrier` (step B5). A fenced node whose log is unavailable also blocks no group that it never used.

**What failed.** The script that showed the bug still failed in one run of three. Every node locked the root to detect its readiness, so all were users of that group. That is now a read without a lock, and a first burst of such reads leaves no entry.
With a quiet period of 2 s, a node that waited for a file lock declared its true set within that one operation. The period is now 10 s, except at the start.

**Result.** The longest publish takes 0.10 to 0.13 s in four runs on real processes, three of them with the root's master as the victim.

**What remains.** A node that has entered a new group in the last 10 s counts as a user of all, so this helps little beside a silent render node at work. A group stays in the set until the incarnation ends.
Below 24 disks, nodes with a disk declare nothing. With over 64 reports missing, a master asks for no set.

**Tests.** `GroupUsersTest`. Without `group_is_declared_before_use` or `first_use_follows_new_master`, a skipped node reads an old mode. No test isolates the epoch in the controller's answer, or the master's own use.
