# Returning memory after a deletion

**Problem.** After a million files had been created and deleted, a node with a 64 MiB budget stayed at 76 MiB resident, against
28 at the start. With the default budget it stayed above 400 MiB after 300,000 files. Heap profiles showed no leak, but:

| Cause, on one of 3 nodes after about 100,000 files | MiB | Change |
| --- | --- | --- |
| RocksDB's cache of blocks of deleted files | 34 | Emptied after a compaction that leaves it at twice the database's size |
| The lock master's copies of deleted inodes | 23 | A tombstone removes them |
| NAME S, which a creator took on every inode and nobody revoked on a file, and the tables of these locks | 11 | Only directories take it; sparse tables shrink |
| Free memory between these objects | 130 | Goes with them |
| The FUSE adapter's inode records | 5 | None: at most 32,768 |

**glibc or jemalloc.** glibc returns only the top of a heap by itself. It also took a fifth of the deleting node's CPU time, and up
to a third of the time in event-loop turns of over 2 ms. One pair of runs on each of two 8-core machines, with 4 nodes, 300,000
files and 500 publishes/s; p99 is the median of 5 s intervals:

| | glibc with huge pages | jemalloc |
| --- | --- | --- |
| Creates/s | 8,189; 8,818 | 9,390; 8,956 |
| Deleted files/s | 7,786; 7,463 | 9,310; 9,550 |
| Publish p99 during the deletion, ms | 21; 52 | 13; 32 |

jemalloc alone did not return the memory (390 MiB remained), because the cached objects kept its pages in use.

**Huge pages still matter for large buffers.** Two runs each, 16 nodes on 32 vCPUs:

| | glibc with huge pages | jemalloc | jemalloc with `thp:always` |
| --- | --- | --- | --- |
| `shots`, files/s | 9,870; 8,767 | 8,533; 6,159 | 9,416; 8,475 |
| `frames`, files/s | 3,128; 3,085 | 2,981; 2,731 | 3,522; 2,766 |
| `stream` write, MiB/s | 1,709; 1,497 | 1,371; 1,241 | 1,597; 1,449 |

**Choice.** jemalloc, with `thp:always` where glibc had huge pages: in nodes of at least 256 MiB that the `wutong` command starts in
the background. It has two costs. With huge pages, 75 to 115 MiB stay resident after a deletion instead of 45. And the peak at a
64 MiB budget is about 10 MiB higher: 75 against 66 MiB after `frames`. A decay time of 1 s instead of 5 did not lower it.

## The choice was wrong for the main job

The two runs of `frames` above lasted 2 s on a cold cluster, and their spread hid a loss. Three alternating runs of the
reference load at its full length, on 16 nodes, all with huge pages:

| Files/s | jemalloc | jemalloc, decay time 30 s | glibc |
| --- | --- | --- | --- |
| `frames` | 2,167; 1,956; 1,433 (contended host) | 2,669; 2,328; 2,254 | 2,936; 2,847; 2,848 |
| its read-backs | 4,794; 5,051; 3,064 | 6,295; 5,631; 5,848 | 6,845; 6,514; 6,908 |
| `shots` | 8,647; 8,538; 6,432 | 9,107; 8,781; 8,398 | 9,060; 8,793; 8,446 |
| `hot-directory` | 22,606; 23,240; 16,667 | 24,342; 23,670; 21,600 | 23,353; 22,385; 23,263 |

jemalloc returns pages while the node is busy, and its peak was about 25 MiB higher, so it faults in more memory; a longer decay
time recovers half of the loss. The send window, the first suspect, made no difference.

**Final choice.** glibc with huge pages, and `malloc_trim` once the process has been idle for 10 s. The price is jemalloc's
fifth in the deleting node's CPU time. The fixes to the caches above stay.
Less memory returns, too: about 160 MiB stay resident after a million files, where ten cycles with jemalloc ended at 46 MiB
(creation 45 s in the first cycle and 43 s in the last, deletion 26 and 28 s). jemalloc for small objects, with a pool for large
buffers, might give both; it was not built.
