# Quotas: tagged inodes, counted from the store's digests

**Problem.** One show could fill the cluster for all. A quota had to stop new files within 20 s, be right after any crash, and put no counter on the path of a publish.
[The manual](../docs/quotas.md#how-it-works) describes the result.

## Where the usage comes from

| Option | Verdict |
| --- | --- |
| Recursive sums in directories, or logged deltas | A write to every ancestor is what per-name locks avoid, and a delta is not idempotent in a replay. |
| Repeat the scan of `wutong du` | 8 µs for each inode, so a minute on each of 600 nodes for 5 billion files. |
| Scan for recent versions | It misses a deletion whose tombstone the floor has dropped. |
| Compare the store's digests, and list the leaves that differ | Chosen. A counter keeps the versions of recently changed leaves, so it reads a new inode once: 28,950 reads for 28,943 publishes. |

A leaf's remembered digest is computed from its listing, not taken from the store: otherwise a file that was created after the digest, counted, and deleted again could leave the same digest.
The counter forces no checkpoint, because the store makes one every 2.5 s.

## Moves

The first design gave `EXDEV` for a directory that crosses a quota's boundary, and tagged an existing tree in passes until one changed nothing. A directory that keeps moving from the unvisited part
to the visited one escapes every pass, and a killed command had to be run again. Instead a directory is *marked* while its entries may have another tag. The count sees every changed inode anyway,
so the marks are a durable work list that all primaries share, and a move is only one more source of marks. That removed `EXDEV`, and made nested quotas a matter of adding sums.
A mark is a version, because a tree can move again during its retagging; `quota_keeps_later_mark` has the test.

## Enforcement

Only states are in the cluster map, so usage causes no epoch. The first design failed every write at 110%. With a lag of 10 s, a small quota is past that at once, so started frames would have failed.
Without any limit on writes, one runaway log fills the cluster. Writes now fail only beyond a file's first GiB.

The collector gets one sum for each node, not for each group, which is a sixteenth of the bytes. A round that lacks a group is then only a lower bound, which may raise a state and never lowers one.

## Cost at 600 nodes and 5 billion files

These are computed, not measured.

| Item | Cost |
| --- | --- |
| A publish | One lookup in the map at the create, and up to 5 bytes in the inode |
| Memory of a node | About 4,000 leaves of 250 B, and up to 1.5 MiB of rows for each busy group |
| The collector | 300 calls per second, and 0.4 MB/s if 100 quotas have files on every node |
| First count of a node, and after each restart | 8 million inodes and as many buckets, about 2 minutes of low priority. On only 20 storage nodes it is an hour, during which a deletion does not lift a limit. |
| Worst lag | 4 s until a write is home, 5 s until it is in the digests, 4 s to the next count, 2 s to the next round: 15 s |

Buckets are read once because inodes of disk format 1 lie among them. Storing each group's leaves would shorten the first count, and is the next step for large nodes.

## Measurements

Three nodes on four cores of a loaded machine, so these are no claims.

| What | Result |
| --- | --- |
| From a create until `list` shows it, four times | 4.7 to 7.2 s |
| `set` on 100,022 inodes | About 10 s, and 0.27 ms of CPU for each inode over all nodes |
| Samples of `perf` in counting, listing and scanning, while publishing under a quota | 2.0%, half of it the listing of changed leaves. In the first 22 s on older leaves, 2.7%. |
| CPU per publish, three alternating pairs without and with a quota | 1,268 and 1,473, 1,706 and 2,012, 1,872 and 1,846 µs. The machine's load drifted by more than any difference, so this neither shows nor excludes 3%. |

**Wrong guess.** I ended `counting` 6 s after the last mark, the time until a write is in the digests. On real nodes it ended at 97,861 of 100,022 inodes: a mark is seen up to one interval before its retagging ends,
and the entries can go home later than their directory. The margin is now 14 s.
