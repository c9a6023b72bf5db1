# Empty lock reports go through the controller

**Problem.** On 400 machines, a publish took 7.7 s after a stripe master paused. The suspects were the node's rejoin and the return
of its groups, but the timeline rules both out: the call ended 3.7 s after the fence, and 12 s before the node woke. At the fence, every
node opened a connection to each of 16 new masters, nearly always to say that it had no lock there. That network delays the first
packet to a peer by seconds when many nodes send one together, and the two connections that a writer needs were among the 6,400.
This is an inference from the times, not a reproduction.

**Options.**

| Option | Outcome |
| --- | --- |
| Connect to the next masters while the lease runs out | Hides 2 s, but still opens them all, also after a false alarm. |
| The lowest epoch on which all nodes have reported, in heartbeats | One stalled group would block every group, and it adds 0.7 s. |
| A list of empty groups per node | A cold start of 600 nodes would send 5.8 million entries. |
| **A range of primary epochs per node, with the exceptions** | Chosen. |

The controller keeps such reports for 10 s, and answers a master when all nodes have sent theirs. It promises nothing: a master asks
directly after 1.5 s, and a client reports directly if its call fails. A node that skipped an epoch says nothing true about that epoch's
master, so the controller serves only the current one (`relay_checks_mastership`).

| Connection attempts, 200 simulated nodes | Before | After |
| --- | --- | --- |
| One node pauses | 3,171 | 52 |
| All nodes restart | 47,000 | 11,000 |

The second column also has connections that carry calls in both directions, which can at most halve a count.

**What failed.** With a fixed timeout of 1.5 s, a restart of 600 processes on one machine collapsed: every master asked every node,
once a second. The timeout now grows with the number of groups that change their master.
