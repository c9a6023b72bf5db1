# A first change in a directory still called the controller

**Found by** independent, model-run testing; see [entry 2143](2143-witnesses-for-footprints.md), which only bounded the wait to 0.1 s. The requirement is that no publish calls a controller without a failure.

**Cause.** The active controller was the store of the [footprints](1682-footprints.md), and a log record must follow its footprint.

| Option | Verdict |
| --- | --- |
| [Blocks in two other groups](2014-footprints-in-blocks.md) | Not built: calculated as 11% more flushes in the main job. |
| Send additions to the witnesses, and the whole footprint to the controller | On paper. Two stores must be merged, and each witness needs its own list of additions. |
| **The witnesses hold whole images, and the controller only their names** | Chosen. An image is idempotent, and a typical one has about 2 KB. |

**Design.** This exchanges the roles of entry 2143. The owner writes to all three witnesses, and a master reads any one. *Each live witness that a controller may name has an image that covers the log.*

| Event | Why that holds |
| --- | --- |
| A witness is added | It is named only once it has a current image, and records wait for it from then on. An earlier image from a former term as witness has been replaced. |
| A witness is slow | After 250 ms and two of its round trips, the owner has the controller drop it. Records wait for that answer or for the witness. |
| A witness is fenced | The owner drops it at once. A master that knows of the owner's fence knows of that earlier one too. |
| The owner is fenced, but runs on | A witness answers a master only after it has installed that fence, and then refuses the owner. |
| The feature level rises to 4 | Records with new entries wait until the controller has dropped its own copy. |
| The owner has no witness | No footprint exists, so no record waits. |

**Result.** On real processes with 24 disks and paused controllers, a publish into a new directory takes 0.005 s in one run. It took 0.104 s, and 1.51 s in 0.3.0.

**Cost.** Three calls for each declaration in place of one. In `PublishCostTest`, a publish makes 0.15 of them in place of 0.05, and so 7.8 remote calls in place of 7.7. It has no further round trip.
A silent node delays the first changes of the nodes that it witnesses by 0.25 s: about 10 of 2,000 with 600 storage nodes, where a silent controller delayed all by 0.1 s. A slow answer no longer costs a node its footprint.
Each node still calls the controller every 30 s, now with three numbers.

**A wrong guess.** Controllers were first excluded as witnesses altogether. That left a node of a small cluster of large servers without a footprint, so a controller with a disk is the last resort.

**What remains.** A change waits while a witness and the controller are both silent, and it calls the controller below feature level 4. A failover of the controller after the event loses the names, and so the footprints.
A writer of about 16 shared directories still overflows. A saturated witness counts as a slow one.

**Tests.** `FootprintTest.FirstWriteCallsNoController` and `SilentControllerDelaysNoWrite`. `RecordWaitsForEveryWitness`, `SilentWitnessLeavesThroughController` and `ControllerDropsFootprintWhenLevelRises` read every copy that a master could get, and each fails without its rule.
`DeclarationSurvivesCrashOrFenceAtEachStep` covers a declaration and a dismissal. They replace the tests of the invalidation, whose two messages no release has used.
