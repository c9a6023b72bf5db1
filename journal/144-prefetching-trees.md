# Prefetching trees

**Problem.** `find` ran at half its rate on ten times the files, and serial page fetches were suspected.

**What the measurement hid.** That benchmark walked each tree directly after its creation, so only the small one was still in the
nodes' memory. With a restart before each walk, the old code had the same rate at both sizes: 245,000 and 257,000 files/s. Its
directories of 1,000 entries also fit in the first pages. The real cost was two or three serial round trips per directory, and other
shapes showed more:

| Finding | Change |
| --- | --- |
| Each directory waited for its lock, its times and its first pages | `TreePrefetcher` loads siblings and descendants ahead |
| A large directory fetched one page at a time | The first page gives the density of the hashes, so the rest is split into ranges that are fetched in parallel |
| A full bucket cache searched all directories for the largest, and emptied it | Least recently used. A listing keeps a sliding window, and a walk replaces the directories that it has left |
| `du` sorts 100,000 entries at a time by inode number, and only the first batch was prefetched | Each batch is sorted |
| 32 listings of subdirectories displaced the record of their ancestors | A listing renews its ancestors |
| `ls -l` prefetched no subdirectory; `diff -r`, `rsync` and frame sequences read by name, which matched no order | Both added, and the data of the next files if the program opens them |

Median (range) of three alternating runs, in files/s. The machine is that of [the walk table](1801-one-machine-figures-of-earlier-releases.md#ten-times-the-files).

| Program, tree | Before | After |
| --- | --- | --- |
| `find`, `flat`, 1,000,000 | 257,475 (252,355–260,719) | 407,261 (383,853–419,329) |
| `find`, `wide`, 300,000 | 179,923 (178,223–185,461) | 261,206 (244,129–284,499) |
| `find`, `bushy`, 100,000 | 30,848 (28,318–35,350) | 56,747 (50,420–61,135) |
| `find`, `deep`, 50,000 | 5,847 (5,780–6,135) | 9,584 (9,193–10,674) |
| `du`, `deep`, 5,000 | 2,758 (2,638–2,936) | 5,941 (5,539–6,213) |
| `diff -r` on another node, 1,000 files | 0.36 s (0.34–0.38) | 0.26 s (0.23–0.28) |

No parameter was tuned to `bushy`. These nodes share a machine, so a round trip is short. In the simulation, with round trips of
1 ms, 67 calls of a `du` over 511 small directories wait for the network.

**Rejected.** A background walker needs the program's order, which differs between `find` and `ls -R`. Loading all of up to 16
subdirectories needs none. A global first-in, first-out list of buckets would evict live ones whenever a shared directory churns.

**A mistake.** The record of a listing was emptied when it reached its limit, 283,000 entries by default. `du` thereby lost the
rest of that batch, and ran at 66% on 300,000 files. The record now drops its older half.

**What remains.** `find` on `flat` is bound by the walking node's CPU, a quarter of it in `malloc` and `free`. `du` sends one kernel
request per file and `ls -l` three, two of them for extended attributes.
