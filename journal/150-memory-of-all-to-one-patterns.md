# Memory when every node calls one

**Restart.** The active controller peaked at 144 MiB when 600 machines restarted, and at 86 to 102 MiB with 600 processes. The maps and the
relayed reports had been blamed. Heap profiles at the peak, on processes that the profiler slowed:

| Allocation | Size | Change |
| --- | --- | --- |
| One read of stored locks for each group and fenced incarnation, 9,600 at once, on any node | About 28 MB | One task for each group |
| Handlers of heartbeats and map changes that wait for a commit; one change for each merged group | 28 to 52 MB | A node has one report of merges and one of resyncs in flight |
| Each copy of the map | About 3.5 MB | None |

The active controller now peaks at 71 to 76 MiB. Pending heartbeats remain, and grow when commits are slow.

heaptrack records only a node's first moments, probably because the notifier thread closes its copy of the descriptor table.
jemalloc's `prof_gdump` works.

**Time blocks.** The cause that journal 122 inferred for the stalls without a fault is reproduced on 400 processes: 1.1 s and 279 MiB before its fix,
0.07 s and 42 MiB now. The night workload at 1,200 files/s showed only 0.7 s and 81 MiB on the old code, because few of its threads arrive together.
The fix had left one reply of N rows for each of N readers, retained until acknowledged. The master now returns only the row with the highest version.

**What failed.** The first reproduction ran 3,200 threads in one Python process, and measured 14 s on both versions: the interpreter's lock.
