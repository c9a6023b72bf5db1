# What a lister costs a writer

**Problem.** [A loop of listings](107-listing-beside-a-writer.md) slowed the writer 1.5 to 2.2 times. Fetching pages in parallel
made the loop faster, and so made that worse.

**The baseline was too fast.** An unlinked inode is freed 2 s later, so a short run of the writer alone left that work to the next
run. After a warm-up, the old code slows the writer 1.3 to 1.4 times.

**Profile.** Eight nodes on a busy machine and 8,000 names; one run each, per unlink, create and close:

| Lister | Mean unlink, create, close in µs | Remote calls by the writer | Lock messages by the writer |
| --- | --- | --- | --- |
| None | 412, 112, 377 | 2.0 | 1.2 |
| Five listings per second | 659, 115, 375 | 3.0 | 7.0 |
| Loop, not paced | 970, 207, 622 | 3.9 | 21.1 |
| Loop, paced | 706, 146, 427 | 3.4 | 14.5 |

Any lister makes the directory shared. The writer keeps its cache, but needs each name's lock, so that the master knows whom to ask
for changes. That is one round trip in the unlink, and it is most of the slowdown. The loop adds 16 collections per listing.

| Option | Verdict |
| --- | --- |
| Delay the next `opendir` by the duration of the last listing | Chosen. It spends the gain of the parallel fetch on the writer. In `readdir`, the delay would block that mount's creates |
| Take the name's lock during the lookup | Saves nothing: the lookup is answered from the cache |
| One lock per stripe for a lone writer | Would remove the round trip, but every lookup by a reader would then interrupt the writer. Not built |

Three nodes, three alternating runs of `bench/read_scenarios.py listing`:

| | 1,000 names, before | After | 10,000 names, before | After |
| --- | --- | --- | --- | --- |
| Writer's slowdown beside a loop | 1.35, 1.39, 1.44 | 1.28, 1.35, 1.29 | 1.32, 1.28, 1.21 | 1.45, 1.38, 1.20 |
| Beside five listings per second | 1.17, 1.07, 1.06 | 1.22, 1.10, 1.14 | 1.11, 1.11, 1.05 | 1.31, 1.22, 1.18 |
| A listing in the loop, ms | 2.3, 2.3, 1.9 | 3.6, 3.7, 2.9 | 38, 39, 29 | 28, 25, 25 |
| One of the five, ms | 3.2, 3.6, 3.1 | 3.8, 3.3, 3.3 | 35, 39, 33 | 22, 16, 20 |

**The writer gained nothing measurable**, and a large listing became faster. The second row is worse, for no known reason; other
clusters were running walks on the same machine.
