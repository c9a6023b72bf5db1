# What a user can make a node do

**Problem.** No sequence of system calls may abort a node or hold its event loop for 20 ms. One sequence was known to. This is the audit for others.

## Assertions

Most check a library call or a constant. These depend on a size that a user controls:

| Assertion | How to reach it | Bound |
| --- | --- | --- |
| A record fits in its slot | One commit of many map pages; freeing 16 fragmented pages at once | Both count extents. |
| A block has at most 1 MiB | A map page, or an inode with its first page and 128 KiB of attributes | 384 extents per window |
| A checkpoint fits in 127 MiB | Open files with long paths; over 127 MiB of blocks for a stalled group, which the default budget allowed | 128 KiB of paths and 32,768 writable handles; a checkpoint waits above 63 MiB |
| The store accepts a log write | Many small blocks in one batch | The block client already limits a batch to the journal of the smallest disk. |

## Turns

`event_loop_max_turn_microseconds` measured each shape, and `perf` samples within the long turns gave the causes. Longest turn in ms, with a budget of 1 GiB, one run each on a loaded
virtual machine. The node's start, which then opened RocksDB, took 8 to 22.

| Shape | Before | After | Cause |
| --- | --- | --- | --- |
| Over 300 threads write 1 MiB | 173 | 16 | 32 requests per turn, each with a new buffer |
| 40 streams | 116 | 15 | The same, and one read starting all its prefetches |
| Reading 30,000 random overwrites | 76 | 11 | A fetch for each block of the read-ahead |
| 500 threads set 60 KB attributes | 30 | 23 | Encoding one record of 4 MiB into new memory |
| 90,000 open, unlinked files | 27 | 20 | Each checkpoint copied a tree of orphans. A sorted array took 96 until each record's changes were merged in one pass. |

The guess was that long loops were to blame. In fact 80 to 90% of the samples were page faults: this machine takes about 10 ms for the first touch of a huge page. A count
is therefore no bound on time. A turn now ends after 2 ms, between two tasks or at a `YieldIfOverdue` before a costly step. That costs a clock read while
the turn is short, and nothing in the simulation.

Sparse files, 100,000 one-byte writes, 3,000 waiters for a lock, 12,000 byte-range locks, a tree 30,000 deep and forgetting 90,000 inodes stayed at the level of the node's start.

A fence with 32,000 open files took one turn of 84 ms, to destroy the session. No system call causes that, and the node has no lease to lose then.
