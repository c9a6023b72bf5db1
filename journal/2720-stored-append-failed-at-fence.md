# An append gave `EIO` at a fence although it was stored

**Found by** the simulation, with seed 7,101,907. A program that repeats the append duplicates its record.

**Cause.** A write that waits for its own log record checked its handle again after a fence, and failed if the fence had failed the handle.
In the seed, a peer's change had dropped *another* write to that file. A lost `flock` has the same effect, and needs no second write.
That case also gave the complete file lost writes. Both kinds of write had the mistake: a buffered one that is flushed, and an unbuffered one.

**Fix.** A write whose record is in the replayed log succeeds. The handle stays failed, so the next call and `close` give `EIO`.
The write buffer follows a buffered write until its call returns, because any task can commit it.

| Other option | Why not |
| --- | --- |
| Take the file's last sequence number after the write's own commit | Another commit can log the data while this one waits for the log's capacity. |
| Compare counters of written and durable changes | A later handle's durable write would cover a dropped one. |

**Unchanged.** A synchronous write still fails, like a `write` whose `fsync` fails: the check of its second copy cannot run on a failed file. So does the write-back of mapped pages.

**Cost.** One list operation for each write.

**Tests.** `UnbufferedWriteTest.*FailsAtFenceOnlyIfItIsNotStored`, and the seed in `FaultCampaignTest.AppendThatFailsAtFenceIsNotStored`.
