# Checking without collecting the metadata

**Problem.** The checker fetched every inode and bucket into one process, about 500 bytes per file. It had not finished 1.7 million
inodes on 400 one-core machines after 170 s, and 5 billion files would need terabytes.

| Option | Result |
| --- | --- |
| Send each reference to the node that stores its target | Not built. It needs a connection between every pair of nodes, which had not completed within a run at 600 machines, and 8 million records per node do not fit in a small budget. |
| An invertible Bloom table, which yields the damaged targets from one scan | Not built. Its capacity must exceed the number of changes during a scan, which is millions on a busy farm. |
| Ignore blocks above a version | Not built. A store keeps only the latest version, so the other half of a changed reference cannot be recognized. |
| Relay the scans through the local node | Not built. That node would hold 600 responses at once and encode them on its event loop. |
| Stateless requests that return sums by cell, narrowed over several scans | **Chosen.** |

The sums only select targets. Findings still come from exact lists and the rule of three scans, so a collision or a concurrent change
costs time and cannot raise a false alarm. The first two scans put 4,096 consecutive numbers in one cell, because files that
are created or deleted together have nearby numbers. With single numbers, a few minutes of changes would unbalance every cell.

A bucket does not name its directory, so a scan has two phases, and the command joins ranges with their owners in between. That and the
cycle check make its memory proportional to the directories. Buckets are read twice: skipping a range after its first bucket would let
one stray block hide the inodes behind it, whose blocks a repair would then discard.

| Three alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| 300,066 inodes on four nodes, s | 4.8, 5.0, 9.8 | 1.8, 1.9, 2.1 |
| The command's peak memory, MiB | 172 to 175 | 20 to 21 |
| CPU time of 60 simulation seeds, s | 3.9, 4.1, 4.6 | 4.1, 4.1, 5.1 |

On 48 machines, 49 million inodes take 72 s. A node spends about 33 µs per file, for seven rows scanned. In a profile on one machine,
over a third of the time was in the allocator. The store's scan makes a map node and a coroutine for each row; that was left as it is.

**What went wrong.**

- The command now connects to the nodes itself. The test of the stored image runs its cluster in another network namespace, and the
  check retried for minutes. The command now enters its node's namespace, and gives up after 5 failed scans.
- Like its predecessor, the first version planned to delete a file whose data was in a group that was merely unavailable.
- A filter that was narrowed while a group was unavailable omits that group's damage. The check now starts again if that set changes.
