# What to prefetch, and when

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to lock the inodes of a listing | With the listing (`READDIRPLUS`): a plain `ls` would revoke every writer's lock | After two lookups in the listing's order, or in inode order, which `find`, `du` and `rm` use above 10,000 entries |
| When to fetch a file's first data | At the lookup: every `stat` would fetch data. In the lock grant: the data is in other groups than the inode | At the first `open`, for files of up to 1 MiB |
| Where to cache listings | In the kernel: a reply in flight can refill its cache after an `opendir` has dropped it | In the node, from its cached buckets, at two requests per listing |
| How much read data to keep | The whole share of the budget: it duplicates the page cache | 8 MiB, and the whole share only while peers ask for blocks |

These were decided on paper. One addition was measured: scanning a quiet directory after eight lookups
have missed its bucket cache took `assets` from a median of 8,869 to 11,958 loads/s (three alternating
runs on 16 nodes, load average 70 to 90; the ranges were 8,260–9,575 and 9,307–14,382).
