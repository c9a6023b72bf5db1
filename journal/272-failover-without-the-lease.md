# Failover without the lease wait

**Problem.** Any failure stalled writers for about 3 s. [The manual](../docs/failover.md) has the safety argument and the current figures.

## After a crash

| Evidence of the exit | Verdict |
| --- | --- |
| A refused connection | A firewall looks the same, and the dead mount still answers from the kernel's caches. |
| The next process says so | A second later under systemd, and never if the node stays down. |
| The mount's watchdog reports | A node without a mount has none. |
| **A separate child with a pidfd, after the watchdog has invalidated** | **Chosen.** |

The report goes to every controller, which only remembers the token. The takeover, the fence and the refusal of a late join all follow from that one set.

The watchdog waits for every recorded inode to exist. With four programs saturating the victim, 5 of 48 kills got no report, presumably because
the inode had been evicted or its reply was never sent. Commit bc60af6 waited only until every runnable thread had run, and all of 48 were reported. It is reverted: it scanned
`/proc`, and a caller that sleeps for memory would have counted as done. Recording each grant's pending callers in the shared table would avoid the scan.

If the node's etcd member is the leader, an election takes 250 to 500 ms.

| Option | Verdict |
| --- | --- |
| An election timeout of 100 ms | Any slow flush would start one. Not measured. |
| `SIGTERM` as etcd's parent-death signal | A new leader after 11 to 12 ms in 3 runs, but etcd then ran for up to 1.1 s, and changes its files while it shuts down. |
| **A parent that requests the transfer and then kills etcd** | **Chosen.** One more small process on a controller. |

etcd drops a proposal that arrives during the transfer, and the commit then waits for its timeout of 1 s. That did not occur in 18 kills of controllers.

## After a pause or partition: not built

The aim was 1 s, with no loss to a node that hesitates for 2 s. The manual shows why moving the master role is not enough.

| Design | Cost |
| --- | --- |
| A short lease of about 0.4 s that gates every answer, and an early fence | Five times the heartbeats, each waiting for etcd. An election suspends every node. A hesitation loses a create whose name a peer takes, and file locks would have to outlive their incarnation. |
| A master confirms its own node's bucket locks, and its reads without a lock, with the next replica | One round trip for 1 in 16 names of a shared directory, and 1 in 3 on three nodes. A new master could then serve the other buckets without the suspect's report, and a false suspicion would end nothing. |

The second is the one to build. It also needs a takeover and an etcd election within about 0.4 s, and a reader that confirms its map before it believes that a block is absent.

## Paused virtual machines

A QEMU guest was paused six times for about 7 s with its packets dropped, while a peer rewrote a file. Release 0.1 then opened the old contents for 0.16 to 0.77 s
each time. With the comparison against the real-time clock it never did. The hypervisor's "guest stopped" flag is consumed by the kernel, and a step of the wall clock comes too late.

The same pause affected standbys, which bound the age of the term's record with the holder's clock. After a short pause of the holder that bound stayed too early,
and a controller could have been fenced before its lease ended. It is now never earlier than the standby's last read of the previous record. This was found by reading, and has no test.
