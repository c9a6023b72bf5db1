# jemalloc for small objects, glibc for large buffers

**Problem.** Twice, jemalloc won on deletions and lost on large files or on memory (132-returning-memory.md, 140-allocator.md). With glibc:

- `malloc` and `free` took 23% of the deleting node's CPU time, mostly in cache misses on the free lists.
- Every 2 MiB of heap growth blocked the event loop for a huge page's fault, of up to 10 ms in this virtual machine. That was also the high
  p99 of a new cluster without a deletion.
- 20 MiB of the memory that stayed after a deletion were the tops of ten threads' arenas, which `malloc_trim` does not shrink.

**Choice.** Both earlier losses came from treating all sizes alike. Large buffers want huge pages and no size classes. Small objects want
size classes and small pages, which `khugepaged` does not refill. So jemalloc replaces `malloc`, without huge pages, and a `Buffer` of
14 KiB or more comes from `__libc_malloc`. That needs no pool of our own.

Three alternating runs of 3 s on 8 nodes and 32 quiet vCPUs, together with the changes of 160-deletion-and-event-loop-turns.md:

| Files/s | glibc | Two heaps |
| --- | --- | --- |
| `frames` | 2,864; 3,036; 3,186 | 3,079; 3,094; 2,835 |
| its read-backs | 4,466; 5,348; 5,708 | 5,423; 5,988; 5,498 |
| `shots` | 5,001; 5,249; 5,515 | 5,274; 5,285; 4,801 |
| `hot-directory` | 12,675; 13,393; 13,786 | 13,551; 13,547; 13,247 |
| One node's peak, MiB | 147; 246; 139 | 191; 283; 239 |

**The cost is the peak**, because one heap cannot reuse the other's free pages. Two corrections followed these runs:

- Without small objects, glibc's heap shrank after every burst and faulted its huge pages in again. Its trim threshold is now a
  sixteenth of the budget. This was not measured alone.
- At a budget of 64 MiB, the peaks of 8 nodes rose from 66–71 to 84–94 MiB. With a decay time of 0.2 s instead of 30 s, which budgets up to
  128 MiB now get, they are 57–64.

mimalloc and tcmalloc were not tried.
