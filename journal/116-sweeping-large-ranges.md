# Sweeping large range tombstones

**Problem.** A checkpoint removed every row under a range tombstone before it freed the journal.
`store_benchmark DIRECTORY range_discard` discards 4 million rows with one tombstone, beside 16 writers of
32 KiB log records, with 20 MiB of memory.

| Three alternating runs on 8 cores | Longest write | Writes/s | Rows gone after |
| --- | --- | --- | --- |
| One checkpoint | 6.8, 9.8, 8.4 s | 38 to 54 | 6.9 to 9.8 s |
| Several checkpoints | 0.67, 0.42, 0.20 s | 2,500 to 2,800 | 9.7 to 11.1 s |

The writers fill the journal in well under a second, so they still wait for single checkpoints.

**Choice.** A checkpoint sweeps about 32,000 rows per generation, and stores the remaining ranges in the
group's row. Reads already hid those rows. Two things had assumed that they were gone:

- The floor dropped the tombstone, which would have revived them. It now waits for the sweep.
- Digests include them. A returning replica that still has the same blocks would have equal digests, and
  would keep the blocks if the tombstone is below the floor. A refresh of the digests now finishes the sweep.

RocksDB's `DeleteRange` was not an option: each row must be read to free its pages and update the digests.
