# A damaged last journal batch passed for a torn one

**Found by** the independent test of the known limits. With one bit flipped in the last batch of both disks after a crash, a closed file had its old contents, and health was `ok`.

**Cause.** A batch shares one flush with its data pages. A page that was damaged after that flush, and one that a power loss kept from being written, can have the same bytes.

**Fix.** A batch is acknowledged only when a successor is durable. Under load that is the next batch. Otherwise it is a commit marker: an empty batch at the head of the ring, which the next batch overwrites.
A replay that finds the successor's header knows that the batch was durable. A damaged frame then makes the disk an old copy, and a damaged data page reads as corrupt.
The marker has no sequence number of its own, so write counters and the ring's usage are unchanged.

| Rejected | Objection |
| --- | --- |
| A checksum and sequence number in each sector | It covers no data page. |
| Count every invalid last batch as lost | An ordinary power loss under load would make groups need `accept-loss`. |
| A marker without a flush | A power loss drops it. |

**Cost.** Each durable write waits for two flushes in sequence instead of one. On three nodes of one busy machine, the median time to create, write and close 20 KB
was 1.1 to 1.3 ms before and 1.5 to 2.6 ms afterwards, in three alternating runs. The rate of 16 writers differed by less than its noise. If both replicas have such a batch, their groups wait for `accept-loss`. The format is unchanged.

**Tests.** `DamageTest.DamagedLastBatchResetsTheWriteCounterAndStaysDropped`, `DamageTest.DamagedDataPageOfTheLastBatchReadsAsCorrupt`,
`tests/reproductions/disks/known_k15_damaged_last_batches_lose_file.py`.
