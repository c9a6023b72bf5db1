# The local store

**Problem.** One disk takes short-lived log records, tiny buckets, inodes and large file data. The test machine does about
30,000 flushes a second for 400 nodes, and a node may have 20 MiB of memory and 3 TB of disk.

**Writes never read the index.** Comparing versions at write time would put an index lookup, sometimes a disk read, before
every flush. Instead a write is journaled unconditionally, a read takes the highest version of the memtable and the index,
and the checkpoint thread discards the losers. The price is ordering: an index row may be all that hides an older journaled
block, so tombstones expire only after the replay position has passed the floor's record and older reads have finished.

**Two generations.** Checkpointing everything would copy every live log record to the index. With one aging generation,
none is indexed at 9,800 records/s of 1 KiB, trimmed every 100 ms, in 20 MiB. At 180,000/s they outgrow that budget and
are destaged.

**One batch in flight.** It makes group commit automatic, and only the last batch can be torn, so any later batch proves
corruption. The ring is not written when formatting (400 rings are 6.4 GB): on its first pass, a batch carries zeros for the
next 1/64 of the ring. Formatting is one page write, 15 µs of CPU in simulation.

**A 64 KiB block with its log record.** Three alternating runs of each option, sparse file, under other load:

| Option | 1 writer, median | 32 writers, writes/s |
| --- | --- | --- |
| Data, then record and flush | 493 to 498 µs | 16,000 to 18,000 |
| Data and record together, then flush | 418 to 469 µs | 14,900 to 20,900 |
| Data in the record, destaged later | 169 to 201 µs | 5,500 to 7,900 |

The first two both need recovery to verify the last batch's data. The third avoids the host's extent allocation, but writes
twice. **Chosen:** the third while batches average under 0.8 ms and checkpoints keep up, and the second otherwise. The signal
is latency, not this store's queue, because nodes can share a device. Above 128 KiB, data goes first, so that it delays no
other record.

**Free space.** A full bitmap of 3 TB is 96 MB. The index holds one bitmap per 128 MiB, memory holds a count for each and
the bitmaps that fit in 1/16 of the budget. Allocation takes the lowest address, which reuses host blocks, and falls back to
single pages, so fragmentation cannot cause a false "no space".

**Digests.** Four levels of XOR digests are updated by the checkpoint, which reads the old row anyway, so writes pay nothing.
Including tombstones lets one descent find all that a replica lacks.

**Scale.** On a sparse 3 TB file with a 20 MiB budget and 3 million buckets: opening takes 57 ms, the process peaks at 54 MiB
(16 MiB when empty), and a read of an absent block averages 9 µs, because the Bloom filters no longer fit in the cache (2 µs when they do).
After the buckets are discarded and their tombstones expire, a scan of the range takes 8 ms. Expiry first ran at only 48,000
tombstones/s, because each checkpoint bounds it; checkpoints now follow each other after 200 ms while a backlog remains.
