# Block numbers for fifty years

**Problem.** Every stripe, time range and file map took 2^24 numbers, of which a group has 2^22. At 400,000 shared directories a night, 20 storage
nodes ran out after 52 nights. Files just over 64 MiB would have done the same in 12 years.

320 groups have 2^54.3 range numbers, and 50 years have 2^32.8 directories. That leaves 2^21 buckets for each.

| Option | Why not |
| --- | --- |
| Reuse the ranges of removed directories | Caches, resync and the accepted loss of a group all rely on numbers never being reused. |
| Add groups when numbers run out | A small cluster's map would grow to that of 4,000 nodes. |
| Start small, and restripe a directory that grows | A second mechanism on the most contended path. |
| 2^21 buckets always | At 50,000 creates/s, 25,000 bucket locks are held, so 1.2% of the creates would wait for another node. That is the p99. |
| **2^22 per stripe for the first eighth, and then a size that lasts** | Chosen. On 20 storage nodes, the first eighth holds 10 million directories of 64 stripes. |

A file's map gets 2^12 numbers, and a second range only beyond 256 GiB. The first version freed such a map wrongly: after a partial scan of the small
range, it subtracted the remainder from the end of the large one, and so skipped most pages. A test of hostile file shapes found 720 leaked blocks.
Another test had already failed for that reason, by no longer needing its safety rule, and I had first put that down to its timing.

## st_ino in 53 bits

New inodes have a region of 2^36 numbers, so group and offset fit in 52 bits. Those of format 1 lie among the ranges, and can use 59 bits.

| Option for format 1 | Why not |
| --- | --- |
| Only pack the distance from the group's first index | It covers 4,096 ranges per group, which is 1.5 nights at the design rate on 600 nodes. |
| A variable-length code for group, range and chunk | About 85 nights, and still not all cases |
| Number them during the upgrade | It scans 5 billion inodes, and `d_ino` would need every entry rewritten. |
| **Pack where that fits, and otherwise assign 2^14 numbers at first use** | Chosen. It costs one read per chunk and node. |

## A lost map page

An absent page is a hole, so a lost one read as zeros until the repair deleted the file. A list of present pages in the inode would not cover files of
format 1. Instead, a node adds up the pages and compares them with the inode's allocated bytes, before it reports the first hole past 64 MiB. A file
without holes never pays for that. The check does not ask whether a loss was accepted, so it also covers a page that was only in a lost log.
