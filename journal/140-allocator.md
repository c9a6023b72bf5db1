# Memory after a deletion, second attempt

**Problem.** About 160 MiB stayed resident after a million files had been deleted, against 29 at the start (132-returning-memory.md).

**It was fragmentation.** After 600,000 files on 8 nodes, a creating node had 144 MiB resident, of which 119 were anonymous, but
`malloc_stats` counted 10 MiB in use. The deleting node, which had created nothing, had 41 MiB anonymous. The creators keep 32,768
records of the kernel's inodes. Each had been allocated between the cached files of its time, and kept one page resident.

## jemalloc again

The commit "Use jemalloc, and return its free pages only while idle" turned decay off and purged only when idle. Three alternating
runs on 16 nodes, 32 vCPUs; glibc was preloaded into the same binary, and ran first in each pair:

| | glibc | jemalloc |
| --- | --- | --- |
| `frames`, files/s | 3,643; 3,759; 3,351 | 3,259; 3,440; 3,321 |
| `shots` | 8,720; 8,889; 8,423 | 9,179; 8,480; 8,229 |
| `hot-directory` | 19,777; 21,835; 20,288 | 22,770; 19,918; 20,346 |
| its unlinks | 11,177; 10,690; 9,965 | 11,461; 11,100; 10,244 |
| Mean peak, MiB | 125; 137; 133 | 160; 146; 151 |

- Without decay, the loss in `frames` fell from 28% to 9%. Size classes probably explain the peak: 1 MiB and a header takes 1.25 MiB.
- In four cycles on 6 nodes, the median node ended at 69 to 78 MiB, but the worst at 70, 229, 204 and 276. On such a node, 178 MiB
  of the resident pages were all zeros. `khugepaged` fills sparse 2 MiB ranges while the node is busy. jemalloc considers those
  pages purged and never returns them; `malloc_trim` returns every free page each time.

A pool for large buffers would not have solved the second point. mimalloc and tcmalloc were not tried.

## Choice

glibc, with the records in a `std::pmr` pool. A node with a sparse heap also disables huge pages while it is idle, so that
`khugepaged` does not undo the trim. The two changes were measured only together; [entry 1801](1801-one-machine-figures-of-earlier-releases.md#cycles-and-memory) has the cycles.
