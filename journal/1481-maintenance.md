# Maintenance takes disks out of their write sets before the power-off

**Problem.** With two replicas, 5% of all pairs of 600 nodes share a group. Render managers power off idle nodes by the hundred, and the only safe way was a drain, which copies everything.

| Question | Options | Choice |
| --- | --- | --- |
| What happens to the disks? | (a) Only suspend the backfill, as Ceph's `noout` does. (b) Also leave the write sets. | **(b)**. With (a), a power loss stalls every group of those disks for the lease, and 10 s more if they are over a quarter of the nodes. The existing retiring role does it without a new protocol. |
| When do they leave? | Each as soon as its group has another replica; or all after the last copy. | **After the last copy.** Copies can take hours, in which the other groups would have one replica for nothing. |
| A group inside the set | A third assigned disk; a temporary replacement, as after a failure; or a permanent move. | **A move.** A temporary copy would be dropped on Monday and repeated on Friday. A third disk needs a third failure domain beside the two. |
| The end | A command; or the node's next start. | **The next start of its process**, and an expiry. A forgotten command would leave one copy for good. A fence does not end it, because the machine may still be about to lose power. |
| Where is `ok-to-stop` computed? | In the controller; or on the asked node, from the status and its map. | **On the node.** It needs no new method. |

**Wrong guess.** I expected no stall once the disks had left. In the simulation (60 nodes, 20 lose power at that instant, 200 publishes/s), 13% of the publishes took 3 s:
the new masters still needed the lock reports of the dead nodes. The command now returns 3 s later. That is a delay, and no proof; it only affects latency.

| Power loss of 20 of 60 after `maintenance`; simulated, one seed | Over 1 s | Longest |
| --- | --- | --- |
| At once, 32 directories | 13.4% | 3.2 s |
| After 3 s, 32 directories | 0.38% | 3.1 s |
| After 3 s, 8 or 4 directories | 0 | 14 ms |
| Their return | 0 | 3 ms |

The victims publish until they lose power. With 32 directories, each has only two writers, so I infer that a victim held the exclusive lock of some. Nobody can take that before its lease ends.

**Not built.** A node in maintenance could release its idle locks. An orderly power-off does that anyway.
