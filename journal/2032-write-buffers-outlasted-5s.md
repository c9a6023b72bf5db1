# The write buffers held more than the disks store in 5 s

**Found by** independent, model-run testing. With `memory_budget = 4G` and disks of 50 MiB/s, a crash 5.2 s after the last `write` lost about half of 340 open files' data, and one after 10 s lost 49 files'.

**Cause.** Only memory and free space bounded the buffers, whatever the rate of commits.

**Fix.** `BacklogLimit` also bounds them by the bytes that have recently become durable, with an exponential decay of 2 s, and by no less than 24 MiB. At a steady rate that is 2 s of writes.
While commits take less than 2 s, a full buffer adds its size to the limit with each round, so the limit grows exponentially on fast disks.

| Option | Result |
| --- | --- |
| Writers wait while the oldest write is 3 s old | A burst fills the buffers before any write is that old. Not built. |
| Remember the highest rate | The rate of an idle cluster says nothing about a night on which all nodes write. Not built. |
| A minimum of 16 MiB | A third of it is less than the 8 MiB that one stream fills during an upload. Not built. |

A limit that fell below the buffered bytes would block small frames behind streams, as in each failover. So it falls only as the data drains, and leaves an eighth free.

**Test.** `WriteBacklogTest.WritesAreDurableWithinFiveSecondsOnSlowDisks`. `WritersGetTheBandwidthOfFastDisks` guards the growth of the limit.

**Cost.** After an idle period or a stall, a node accepts 24 MiB at the speed of memory, instead of about 100 MB per GiB of its budget. Further writes proceed as commits complete.

| Three nodes on 3 shared vCPUs | Before | After |
| --- | --- | --- |
| One stream of 256 MiB and its `close`, disks in memory, alternating runs | 462, 450, 482 MiB/s | 536, 485, 488 MiB/s |
| Eight streams of 32 MiB after 5 s without writes | 369, 324, 280 MiB/s | 293, 343, 376 MiB/s |
| `bench/overwrites.py`, `disk_ratio` of 64:65536:0 and 256:100000:0, one run | 2.61, 2.24 | 2.58, 2.39 |

**Not covered.** A node that stores under 8 MiB/s, or whose rate falls to less than half within a second or two, can still exceed 5 s.
