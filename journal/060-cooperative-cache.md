# The shape of the distribution tree

Hundreds of nodes read one file at job start, and every node's link is as fast as a replica's. To finish
within twice one reader's time, no node may send much more than one copy of the file.

| Option | Objection |
| --- | --- |
| A binary tree in order of arrival | The order is the same for every block, so the early readers send two copies: 2x before any other loss. |
| A chain | One copy per link, but 600 store-and-forward hops. |
| A tree computed from a hash, in which a parent fetches for its children | It needs a list of the file's readers, and wastes transfers when they start at different times. |
| **A tree that widens by 1/8 per level** | Chosen; the others were rejected on paper. 1.125 copies per early link, and about 30 hops for 600 readers. |

The replica keeps only a list of readers per block. Reader k's parent is reader (k - 1 + phase) / 1.125,
where the phase depends on the block, so the extra children move from node to node.

A reader is redirected to a peer that may still be fetching. One timeout for the whole wait would make
every node below a failed peer give up together and go to the replicas. Instead a waiting peer answers
"pending" every 250 ms. It does so only for a reader of higher rank, because two replicas can order the
same pair of readers differently.

Simulated, 1 GiB over 10 Gbit/s links (`wutong_simulate_cold_read`), relative to one reader:

| Variant | 64 readers | 600 readers |
| --- | --- | --- |
| Without the cooperative cache | 4.25 | 39.4 |
| With it | 1.46 | 1.68 |
| 1 Gbit/s links | 1.63 | |
| `memory_budget` of 64 MiB | 2.02 | |
| Three readers send at 1/20 of the rate | 3.52 | |

On 65 virtual machines the ratios were 5.61 and 1.36.

Slow peers are the weak case: each reader learns for itself that a peer is slow, and its subtree waits
meanwhile. Telling the replica would save that, and is not done.

On one machine with 16 nodes, `stream`'s shared read rose from 1,809 to 4,473 MiB/s with the cache,
readahead and redirects together (one run each, load average 45). Redirects alone made no measurable
difference to `assets`: medians of 11,958 loads/s with them and 11,430 without.
