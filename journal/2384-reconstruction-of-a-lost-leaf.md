# A returned disk did not restore a lost index leaf

**Found by** seed 297200616 ([1846](1846-failing-seeds-that-are-safe-stops.md)), and by independent, model-run testing: 12 unchanged files gave `EIO`.

**Cause.** The returned disk's rows counted only if their digest equalled the lost leaf's. After one change in its absence, the new row was on the substitute, where the damaged range hid it.

**Fix.** The resync merges its own rows with those of every complete replica, hidden ones included, and compares that digest. The leaf lacked the expired tombstones, and the rows under the range tombstones that it had applied.
Both are the oldest of their kind, so each count of them is tried. A match proves the rows, whatever the disks' histories are.

| Option | Outcome |
| --- | --- |
| Keep the removed disk's write counter and the past write sets | It also needs proof that the substitute's damage is inherited, and not a loss of its own, which is a new stored field. A mistake would serve old rows. Not built. |
| **The digest** | Chosen. It changes no message or format. |

**Cost.** One listing from each complete replica, for each damaged range that a resync meets.

**What remains.** No digest matches if a row of the leaf is on no disk any more: it was written during the absence, and then overwritten or deleted after the leaf's last checkpoint. The rows then give `EIO`, and `accept-loss` salvages them.

**Tests.** `RemovedDiskTest.SuppliesMetadata*`, which asserted the `EIO` before, and `DiscardBesideRemovedDiskTest`. `ServesNoMetadataOfALeafWhoseLatestRowIsLost` keeps the check of the salvage.
The seed no longer reaches the case, because the timing has changed.
