# First publishes into a new directory

**Problem.** The burst's p99 is that of each thread's first publish.

**Round trips.** In a simulation of 128 nodes with 2.5 ms round trips, the median takes 18 to 22. From the code, about nine are the first calls to
the masters of the parent, the directory and the stripe, of three each, and about seven the striping, for which all wait. The directory's master receives
two calls per node and sends one revoke.

| Option | Gain | Outcome |
| --- | --- | --- |
| Connect to 4 stripe masters per lookup, not to all 64 at the third | None: see below | Built, and removed |
| Take a group's header from its grant when striping | One round trip in 20 | Not built; below the noise of 400 processes |
| Grant IX with the first IS of a shared directory | About two round trips | Not built; readers would keep the directory shared |
| Choose the stripe count from the nodes that hold or await the lock | Fewer connections with 10 writers | Not built; a burst that starts gradually would keep 16 for good |

| 400 processes, 128,000 files | Files/s | p99, ms | Median first publish, ms |
| --- | --- | --- | --- |
| All connections at the third lookup | 12,025, 13,311, 14,797 | 514, 461, 388 | 561, 525, 364 |
| Four per lookup, alternating with the above | 12,231, 13,508, 14,605 | 461, 405, 405 | 471, 396, 388 |
| 16 stripes, not alternating | 15,085, 14,796, 15,586 | 423, 525, 492 | 405, 471, 537 |

16 stripes are about 13% faster on one machine, which fits the loss in journal 121, but the runs overlap at their ends and other load varied. On separate
machines 64 are faster (journal 120), so the default stays.
