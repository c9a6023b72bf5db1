# An erased last batch passed for a torn one

**Found by** independent, model-run testing of a known case: after `fsync`, a crash and 8 KiB of damage on both disks, a file silently had its old contents.

**Cause.** Only a later write proves that a batch was complete. That was the next batch, or the checkpoint up to 5 s later.

| Option | Outcome |
| --- | --- |
| Wait for the adjacent commit marker again ([1404](1404-one-flush-per-small-write.md)) | A second flush for each small write, and 12 KiB of damage erase the marker too. |
| Count sectors that are neither old nor new as damage | A power loss that garbles the batch in flight would make both replicas old copies. |
| Move the parity page away | A new disk format, and it resists only damage of one place. |
| **A marker up to 1 MiB ahead, which no write waits for** | Chosen. A replay already searches 4 MiB for a successor, also in earlier releases, so the format is unchanged. |

The marker's offset is rounded, so a sparse file allocates one page for many markers. It is written only after the batch is durable, so it never makes a torn batch count as lost.

**A wrong guess.** A fixed pause of 10 ms between markers left the test on real processes failing in 4 of 4 runs: its `fsync` follows another batch, and its crash takes less. A burst of 16 markers now has no pause.

**Cost.** On average at most 100 writes of 4 KiB a second for each disk, without a flush. Its effect on a publish was not measured.

**What remains.** The marker is absent after a crash before its write, which under load takes 10 ms, and after a power loss that empties the device's cache before any flush. No local record can close that without a wait: the disk equals one that was restored to just before the write.

**Test.** `StampedBatchTest.ErasedLastBatchResetsWriteCounter`.
