# Inode numbers that collide in the kernel

**Problem.** 400 nodes on one machine, offered 2,000 publishes/s into 32 directories, completed 385, with a median latency of 3.5 s. A third of all
CPU time was spent waiting for a spinlock, mostly in `ilookup5`.

**Cause.** The kernel hashes an inode as `(number * superblock) ^ (constant + number) / 64`, folded once, so only about the low 40 bits count.
An inode number has its group in the top 16 bits, and every group started at index 2^28. The first inodes of all groups therefore
share a hash chain, and so do those of all mounts, because the product has no low bits. One lock covers the table.
A single mount that caches the files of hundreds of writers should have chains of that length too; this was not measured.

| Option | Why not |
| --- | --- |
| Mix the node ids in the FUSE adapter | Every request and notification would translate them. |
| A random gap before each reservation | It consumes the simulation's random numbers, for no further gain. |
| **Each group starts at a hash of its id, within the first 256th of its indexes** | Chosen. |

**Result.** 2,054 publishes/s with a median of 14 ms, in one run. The benchmark's own state files moved from ext4 to tmpfs in the same step, because
their creation took the same lock; the two changes were not measured separately.

**A test that had passed by its seed.** `SaturatedLinksFenceNoNode` required that `bulk_read_window` suffice without `send_window`. Before this
change, that was false for 6 of 18 seeds; afterwards for 7, its own included. With both rules, no seed of the 18 fences a node. The test now runs
both rules on three seeds instead of one, and still requires fences with neither. No test shows that `bulk_read_window` is needed by itself.
