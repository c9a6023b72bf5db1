# Three slow failovers: a stuck etcd leader, a paused controller and an evicted inode

All figures are from four cores of a noisy machine.

## The forced kill of etcd's leader stays

No run of [1662](1662-wrong-mtu-at-etcd-leader.md) had reached `KillLeader`, because no large entry was pending at the handover. A `node drain` right after the MTU fault creates one.
In 3 of 3 such runs on real links, the member was killed about 2 s after the fault, and another controller was active 0.4 to 0.5 s later. The faulty node was evicted, and the longest stall was 4.1 to 4.5 s.

`ForcedHandOverRestartsMemberThatStaysLeader` uses a single member, which has no transferee and so needs no timing. It fails without the kill.

## A paused active controller

Six nodes, 100 publishes a second, and `SIGSTOP` for all processes of the controller.

| Seconds after the pause | Four runs |
| --- | --- |
| A standby is active | 0.92 to 1.18 |
| It fences the paused node | 3.06 to 3.25 |
| The recovery has ended | 3.12 to 3.35 |
| Longest publish | 3.17 to 3.38 |

The takeover overlaps the lease, and costs nothing. The fence comes 3.15 s after the standby has seen the last commit, which it polls for every 0.1 s.
So 0.25 s remain for the recovery before a call takes 3.5 s. A poll every 25 ms could gain at most 75 ms for four times the reads of etcd, and was not built. Nothing was changed.

## A crash after the kernel has evicted a recorded inode

[272](272-failover-without-the-lease.md) only presumed this cause. It is now forced: `stat` a directory, stop the node, remount the mount so that the kernel evicts its unused inodes, and kill the node.
In 3 of 3 runs the watchdog read a `FORGET` for exactly the inode that it then missed for 1 s. The one run whose fence was checked waited for the lease, and its control was fenced for its exit.
Without forcing, none of 55 kills of a saturated mount missed an inode, against 5 of 48 and 2 of 11 earlier.

| Option | Verdict |
| --- | --- |
| Count an inode as invalidated once the watchdog has read a `FORGET` for it | Unsafe. That `FORGET` can be for an earlier kernel inode, while a caller has yet to apply a later reply with a timeout. |
| Mirror each grant's lookup count, and subtract the `FORGET`s | Exact, but not built: it adds a store to every lookup, and changes the code that hands a crashed mount over. It misses a reply that was counted and never sent. |

The fallback costs 3 s and no wrong answer, so it is listed as a known issue.
