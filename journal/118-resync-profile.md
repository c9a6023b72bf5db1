# What a resync adds to the read tail

**Problem.** Journal 117 ended at 1.9x on a fast disk, with one run at 75x, and no profile.

## The 1.9x

A test build changed the throttle's settings every 500 ms within one resync, with a pause as one of them.
A quiet 32-core machine, 2,000 reads/s, an idle rate of 841 MB/s, two resyncs, 3 to 4 s for each row:

| State | Rate | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| Node down | | 0.54, 0.51 ms | 0.89, 0.83 ms | 1.55, 1.41 ms |
| Resync, transfers paused | 0 | 0.56, 0.58 | 1.02, 1.06 | 3.84, 3.88 |
| Share of 35% or more (the old setting) | 437 MB/s | 0.69 | 1.25 | 3.28 |
| The same, one flush per 16 blocks | 449 MB/s | 0.66 | 1.20 | 3.97 |
| 26%, slices of 64 KiB, one flush per 16 blocks | 261 MB/s | 0.58 | 1.02 | 3.08 |
| 20% | 287 MB/s | 0.61 | 1.11 | 3.11 |
| 12%, one flush per 16 blocks | 200 MB/s | 0.58 | 1.07 | 3.19 |
| Healthy | | 0.64 | 1.11 | 1.87 |
| Healthy, beside a `fio` copy, flush per MiB | 280 MB/s | 0.78 | 1.43 | 2.45 (1.31x) |
| The same, flush per 16 MiB | 280 MB/s | 0.71 | 1.23 | 2.10 (1.12x) |

The tail was as high with no transfer at all, so the guess of journal 117, queueing at the device, was wrong.
The benchmark started `wutong status` every 100 ms to see the end of the resync, and only in that phase.
It now starts one `wutong node wait`. The polling was tested alone only on two 8-core machines, without a
clear result (1.20x and 0.91x). Without it, and with the lower share below, a 32-core machine gave
p99s of 2.2 to 2.6 ms in the resync.

The share stayed near its minimum, and gave up to 55% of the idle rate. The minimum is now 26%. A lower one
fails the rate: simulated disks give 22%, and one real run gave 19.95%.

Fewer flushes were built and dropped. They helped `fio` on this machine, but in five paired
measurements on three machines the resync's p99 was higher in four.

## The 75x

It did not recur on a quiet machine, and its samples were not kept, so its cause is not proven.

- The disk's write limit is unlikely. After 59 GiB of writes the disk still took 1,300 MiB/s, and the
  slowest read of the following resync took 11 ms. That disk never fell to a lower limit, though.
- A similar stall occurred on a shared machine, with a p99 of 378 ms, also while transfers were paused.
  Another program freed 5 GiB then, and the file system discarded it. A probe outside the cluster went from
  0.3 to 2 ms per read. Freeing the erased disk did the same before the resync began.
- The load amplifies such a slowdown. Each of eight processes reads synchronously every 4 ms on average, and a
  read counts from its arrival. A service time near 4 ms thus becomes a backlog of hundreds of ms.

The benchmark now reports that probe's p99 beside its own.

## Tests of journal 117 and of the merge rule, reviewed by a model that did not write them

| Change | Verdict |
| --- | --- |
| Four old-disk tests and `CloseRewritesDataThatLostReplica` remove a newer rule | Needed for the negative control, but the scenario no longer ran as shipped. It does again. |
| `WaitsForCurrentReplicaIfOtherHasOldDisk` | Stands: it runs both ways. |
| `MergeDoesNotReviveBlockBelowHighestFloor` calls `TrustLiveDisks` | Stands: that is the operator's step, and both assertions remain. |
| `MapModel` joins with sealed disks | Stands for the fixed cases. The random history never had a crash, and now runs 200 seeds with them. |
| `SaturatedLinksFenceNoNode` with 40 readers | Stands, as two replicas share the load. It now shows on one seed that `bulk_read_window` alone suffices and is needed. |
