# A replica's refusal aborted the writing node

**Found by** extending [the audit of assertions](509-audit-of-store-assertions.md) to `wal`.

**Symptom.** A [disk of a later history](507-disk-of-a-later-history.md) has floors above the cluster's versions. Each node that wrote a record, an attachment or a home block to it aborted.

**Cause.** The log took every refusal for a bug of its own.

**Fix.** It logs the error, which names the disk and its node, and retries once a second. Home writes of other groups continue.

| Other assertion in `wal` | Why no fault reaches it |
| --- | --- |
| A transaction fits in a slot | Callers size transactions in memory. A recovery splits what it takes over. |
| A trim covers at most the ring | Records wait for a checkpoint when the ring is full. |
| A checkpoint fits in its slot | It waits while stalled blocks exceed half of the slot. Paths are limited to 128 KiB. The other half holds about 7 million orphans. |

**Cost.** The group stalls until the disk is removed.

**Test.** `WriteAheadLogTest.ReplicaThatRefusesWritesStallsOnlyItsGroup`.
