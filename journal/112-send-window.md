# The sender limits its data in the network

**Problem.** Readers that saturated a replica's link had it fenced. A window per reader (journal 050, bug 18) has a floor of one
block, so the queue still grew with the number of readers. Only the sender knows the sum.

**Options.** Priority bits on the control connection need the network's cooperation. A probe of the queue's delay reacts after the
first burst is already in it. So receivers acknowledge each frame of 128 KiB or more, and a sender keeps 3 MiB plus 150 ms of its
recent rate unacknowledged. That doubles with each round trip, so a fast link never waits for it.

A paused peer must not keep its share. The first version let any acknowledgement free all earlier frames, as in one queue. That was
clean in simulation and failed on real links, presumably because TCP connections do not finish in order, so slow ones escaped the count
and kept filling the queue. Now only an acknowledgement within 150 ms does, since it proves that the queue is short, and a
connection with an overdue frame sends no further one. 8 MiB/s are always allowed.

65 one-core machines read one file without the cooperative cache, through tunnels with capped links:

| Link, file | Window per reader only | First version | Final |
| --- | --- | --- | --- |
| 100 Mbit/s, 48 MiB: fences | 5 | 2, 2 | 0, 0, 0 |
| The same: seconds | 47 | 41, 37 | 48, 37, 32 |
| 600 Mbit/s, 256 MiB: fences; seconds | 0; 20.6 | | 0; 19.7 |

The active controller still changed twice during the first of the final runs, probably because etcd's election timeout is 250 ms.

On loopback, calls of 1 MiB with 8 in flight gave 2,900 to 3,400 MiB/s before and 2,500 to 3,000 MiB/s after, in three alternating
runs on a machine with a load average of 40, which cannot resolve a cost of a few percent.

The window per reader stays: without it, reads that time out are sent twice, and a simulated read at 16 MiB/s took 12.9 s, not 11.1 s.
