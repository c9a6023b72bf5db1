# Evidence for a vote

**Problem.** Under [045](045-etcd-members.md), a restarted member removed itself and deleted its data if the others had a quorum.
If a second controller died in the next second, one of two voters was left, and every mount stalled. Without a quorum the member
started with whatever data it had, which is the case in which an old disk does harm.

| Option | Verdict |
| --- | --- |
| Always start with the data | A rolled-back member forgets entries that it acknowledged, and can elect a lagging one. |
| A marker file from an orderly stop | It is rolled back with the disk. |
| A random token, in a file and in etcd | Works, but a restore of only etcd's directory keeps the token. |
| Commit a barrier on all other members, then start with any data | The barrier makes forgotten acknowledgements harmless. But etcd panics if the leader remembers a longer log, and the member would vote before it has caught up. Not built. |
| **A checksum of the log and database, written to the other members after the stop** | **Chosen.** No local state, and it stops matching as soon as the member runs. One member can serve it from a local read. |

**Without a record or a quorum.** Waiting for every controller is safe against one old disk, but after a power loss one machine that
does not boot would need a takeover. What matters is whether any node has used a later epoch, and every node saves the map. So a
majority of the other nodes can confirm a member's epoch.

**What no rule can tell apart.** A is running; B and C are not.

1. B and C crashed together, and B has returned.
2. A was cut off. B and C fenced it and acknowledged writes. C died, and B was rolled back to the moment of the partition.

A and B are in the same state in both. With three nodes nobody else can be asked, so B waits for C or for `wutong node trust-disk`.
The released version continued in both. The same pair exists for a recorded stop (replace 1 by "B stopped, then C died"). There we
accept the risk: 1 is every rolling reboot that meets a failure, and 2 needs a rollback to exactly the stopped state.

**Takeover.** The new etcd could have the old cluster id, because that is a hash of the founders' URLs and a token, and the
first controller founds a cluster alone. The token is now random. Old controllers used to answer a later epoch with "fenced", and then
restored that node's map, which made two clusters. A generation field would have been needed in every request; the top bits of the
epoch already are in every one.

**A bug that the takeover test found.** The marker that lets a member found the cluster was deleted only by a check that began after etcd
had created its log. If the first check began earlier and succeeded, the marker stayed. The member later discarded its data and
founded the original cluster again, in 1 of 3 runs.
