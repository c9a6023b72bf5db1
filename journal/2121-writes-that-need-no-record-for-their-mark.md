# Writes that need no record for their mark

**Problem.** The [buffer mark](1910-lost-writes-in-the-inode.md) added a record to each first write, which [halved the rate](1908-cost-of-the-fixes.md) of a write with `fsync`.

**The limit.** After a power loss, the disks must tell "flushed" from "flushed, and then a write has returned". So that write must wait for some record. But the record can have the data, and then the flush needs none.
With two or more writes between two flushes, two records are the minimum.

| Option | Verdict |
| --- | --- |
| Keep the mark for a moment after an `fsync` | Rejected: a power loss then refuses a confirmed file. |
| Commit every first write at once | Rejected: a period with several writes then takes three records. |
| Buffer the write and flush it, as for `O_SYNC` | Rejected: after a fence and a peer's append, the call fails and the file has lost writes. With the mark, it is repeated and succeeds. |
| Commit it as a provisional change, if the file's recent periods had one write each | Chosen. A fence repeats it exactly if its record was not replayed. It is validated after its last suspension, and otherwise falls back to the mark. |
| Predict that for the whole node | Not built: one database would make every other program's first write wait for its data. |
| Put the mark in the record of an `O_TRUNC` | Chosen, if writes have followed recent ones. A shell first closes a duplicate, which would make it four records. As after a create, a power loss before the first write counts as a loss of the empty file. |

Records per operation, from `wal_records_total` over 200 operations on a real mount:

| | 0.3.0 | With marks | Now |
| --- | --- | --- | --- |
| Write and `fsync` | 1.0 | 2.0 | 1.02 |
| Three writes and `fsync` | 1.0 | 2.0 | 2.0 |
| Open of a log, append of 4 KiB, `close` | 1.0 | 2.0 | 1.02 |
| `O_TRUNC`, one write, `close` | 2.0 | 3.0 | 2.0 |
| The same with eight writes, each in another file | 2.0 | 3.0 | 2.0 |
| A shell's `echo x > FILE`, repeated | 2.0 | 3.0 | 2.0 |

**Tests.** `UnbufferedWriteTest`, with a crash and a fence before and after the record. `FixedSeedsKeepPromisesIfEachFirstWriteIsUnbuffered` runs the campaign without the prediction.

**What failed.**

- The first version gained nothing for writes of 256 bytes or more on a real mount: the adapter marks each as possibly continued. Only an append that is known or suspected to continue is excluded now.
- Without the prediction, 6 of 700 seeds failed. Each had an append that became durable just before a crash, and whose slot only a size showed. The history checker had declared no register for that slot.
  It now does, and still rejects a size that falls again (`AcceptsSizeOfAppendThatACrashHasInterrupted`).

## Rates

Release 0.3.0 against commit f678a81a, with the commands of [1908](1908-cost-of-the-fixes.md), in four alternating runs on a virtual machine with 32 AMD EPYC cores.
That commit also has other speed changes, so these are not this change's own gains. Each pair of ranges overlaps.

| Per second | 0.3.0: median (range) | Now | Ratio | Ratio in 1908 |
| --- | --- | --- | --- | --- |
| Write of 100 bytes, and `fsync` | 1,880 (1,858 to 1,911) | 1,848 (1,650 to 1,872) | 0.98 | 0.52 |
| `O_TRUNC`, write of 4 KiB, and `close` | 892 (864 to 998) | 865 (829 to 891) | 0.97 | 0.66 |
| `handoff` | 4,551 (4,024 to 4,616) | 4,340 (3,967 to 4,532) | 0.95 | 0.81 |
| `small-writes` | 8.7 (8.1 to 9.1) | 8.2 (8.0 to 8.8) | 0.95 | 0.73 |
| `mkstemp` | 4,286 (3,590 to 4,578) | 4,222 (3,240 to 4,591) | 0.99 | 0.88 |
| `end-to-end` | 4,865 (3,397 to 5,187) | 4,670 (4,116 to 4,868) | 0.96 | 1.05 |

Nothing was changed for `small-writes`. Its files of 8 MiB take 6.6 to 7.1 records instead of 5.8 to 6.0, which cannot explain the earlier 0.73.
