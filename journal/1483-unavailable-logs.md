# An unavailable log still blocks every group whose master failed with it

**Problem.** A node, its log's partner and a lock master fail together. Nobody alive knows the node's locks in that master's groups, so they wait for the log.

`wutong_simulate_farm --racks 0 tenth`, one seed each:

| Storage nodes | Replicas | Unavailable groups | Unreplayed logs | Blocked publishes | CPU time without a fault, 5 s |
| --- | --- | --- | --- | --- | --- |
| 60 | 2 | 0.83% | 2 | 19% | |
| 100 | 2 | 1.06% | 1 | 20% | 1.5 s |
| 100 | 3 | 0.06% | 1 | 23% | 2.3 s |

**Wrong guess.** I expected three replicas to remove the effect. They only make it rarer: one log suffices, and the blocked share follows the failed masters, not the logs.

None of these was built:

| Option | By reasoning |
| --- | --- |
| A third copy of logs | The last row shows its limit. With 60 of 600 nodes lost, some log is still unavailable in about 45% of the events. |
| Infer the locks from the directories' masters | A tenth of the directories have lost their own master, which already misses the target. |
| Replicate each grant to the next replica | Exact, but a round trip or two messages for each lock of a publish. |
| A node declares the groups that its log may change | The most promising. Before a record touches a new group, the node tells the controller, which copies the set into the fence. A new master skips a fenced node whose set lacks its group. A directory's stripes can be declared at once, so a publish usually pays nothing. It should block about 2% of the publishes at 600 nodes. It puts the controller on the path of a job's first write, and a new controller must treat unreported sets as full. |

Failure domains and `wutong node maintenance` avoid the case.
