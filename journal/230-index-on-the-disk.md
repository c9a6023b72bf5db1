# Keep the index on the disk, or rebuild it from there?

**Problem.** The index was a RocksDB database on the system disk. Re-imaging a machine destroyed the replicas on its intact data disk.
A full system disk or one flipped index bit stopped the store.

| Option | After a re-image | Full system disk | A damaged page | Verdict |
| --- | --- | --- | --- | --- |
| Self-describing blocks; rebuild RocksDB by scanning the disk | 3 TB at 1 GB/s: 50 minutes | Stops the store | The same scan | Not built. Small blocks and tombstones would need a second store, with its own garbage collection. |
| A log of rows on the disk; rebuild RocksDB from it | 50 million rows at the 95,000 to 244,000/s below: 3 to 9 minutes | Stops the store | The same rebuild | Not built. It does all of the old work and more, so the old figures are its upper bound. |
| RocksDB on a file system of our own inside the disk | At once | No effect | A bad table block fails its compactions, and leaving it out revives older values. | Not built. It also cannot run in the deterministic simulation. |
| **A copy-on-write B+tree for each group, on the disk** | At once | No effect | Exactly that page's range | Chosen |

The rebuild times are estimates. A library was the first preference, but none that we know reports which keys a bad page held, or does its I/O through an event loop.

Summaries in the inner nodes replace the digest and expiry tables, so a deleted block changes one row instead of two and four digests.
A checkpoint takes two flushes and no other thread. The simulation now runs the real index, where it had a `std::map`.

## Measurements

The commit before and the commit with the tree, alternately, on an idle 32-vCPU guest. Its vCPUs waited 5, 64 and 5 s for the host in the old runs, and 33, 33 and 82 s in the new ones.

| `store_benchmark`, thousands per second | RocksDB | B+tree |
| --- | --- | --- |
| Random buckets, 20 MiB of memory | 102; 82; 95 | 120; 114; 118 |
| Random buckets, 320 MiB | 187; 244; 251 | 270; 265; 262 |
| Absent buckets, 20 MiB | 472; 447; 476 | **324; 308; 344** |
| Absent buckets, 320 MiB | 375; 363; 354 | 1,615; 1,555; 1,495 |
| Consecutive inodes, 20 MiB | 170; 146; 154 | 319; 264; 298 |
| Seconds to remove 4 million rows | 12.9; 10.7; 10.3 | 3.0; 3.0; 3.1 |

| 16 nodes, per second | RocksDB | B+tree |
| --- | --- | --- |
| `hot-directory` | 20,793; 19,492; 20,836 | 22,080; 18,507; 16,004 |
| Its unlinks | 11,714; 11,158; 11,673 | 10,833; 11,577; 9,978 |
| `end-to-end` | 5,620; 4,775; 5,790 | 5,287; 5,975; 4,381 |
| `hot-directory`, busy cores | 4,703; 3,984; 4,959 | 5,704; 5,201; 5,293 |
| `end-to-end`, busy cores | 1,428; 1,251; 1,497 | 1,651; 1,586; 1,344 |
| Its later read-back | 20,281; 17,791; 18,005 | **15,068; 11,857; 11,890** |
| p99 in ms at 8,000 files/s, polling off | 59; 31; 28 | 20; 7.7; 9.8 |
| Node CPU seconds of that run, with its read-back | 52; 55; 51 | 51; 49; 51 |

The tail and the busy hot directory gained. The idle rates are within the spread, with medians 6 to 11% lower, and follow the host's delays.
The CPU time hardly moved. The slower read-back was not traced.

**The price.** A random row rewrites a whole leaf, twice: 200 MiB/s for 118,000 buckets/s in 20 MiB. The kernel no longer caches the index,
so a lookup beyond the node's own cache reads the disk.

## What failed

- Without a filter, the absent buckets in 20 MiB ran at 5,400/s on a loaded machine, because three quarters of them read a leaf. A create in a large directory waits
  for that lookup, so each pointer now has a Bloom filter of 32 bytes.
- A full disk needs free pages to delete anything. Reserving the worst case of a whole checkpoint would have refused large batches of tombstones, so a checkpoint commits in parts.

## Room for snapshots

A state that a snapshot retains can go into a further tree of its group, one for each snapshot, under the same block number. That is one added field of the
group's record. Its root gives its space and its digests, and live lookups do not see it.
