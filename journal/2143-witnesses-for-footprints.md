# A first change waited for the controller

**Status.** Replaced by [entry 2322](2322-footprints-are-stored-at-witnesses.md).

**Found by** independent, model-run testing. With 24 disks and the controllers paused for 1.5 s, a publish into a directory that was new to its node took 1.51 s, and another process's publish behind it 1.31 s.

**Cause.** A log record waits until the active controller has the [footprint](1682-footprints.md) entries that it relies on, and the log is ordered.

| Option | Verdict |
| --- | --- |
| [Store footprints in blocks](2014-footprints-in-blocks.md) | Not built. Each new entry would cost four durable writes instead of one call. Calculated for the main job, with 32 directories in 200 publishes, that is about 11% more flushes. It also needs a map change and a stored structure. |
| Write a block only when the controller is slow | On paper. It needs fixed groups, their cleanup, and rules for lost groups. |
| **Invalidate the footprint at witnesses when the controller is slow** | Chosen. It costs no message while the controller answers. |

**Design.** A footprint is only an optimization, so it suffices to make the controller's copy unusable. Each declaration names three other incarnations. After 100 ms without an answer, the owner becomes unbounded, as at an overflow,
and sends each live witness the sequence number of its next declaration. A master uses a footprint only if one witness reports no number above that footprint's.

Entry 2014 rejected witnesses because one that restarts loses its state. Here that is safe: only the named incarnation answers, and no answer means no footprint.

| Event | Why no master uses an outdated footprint |
| --- | --- |
| The owner fails before all witnesses have answered | It has sent no record with a new entry. |
| It is fenced, but runs on | A witness answers a master only after it has installed that fence, and then refuses the owner. |
| A witness is fenced | The owner skips it. A master that knows of the owner's fence knows of that earlier one too. Live witnesses are never replaced. |
| An earlier declaration arrives late | Its number is below the witnesses'. |
| The feature level rises to 4 | The owner invalidates only after a declaration with witnesses has been answered. |

**Result.** In the same test on real processes, those publishes take 0.104 and 0.005 s.

**Cost.** After a slow answer, the node has no footprint for 10 to 20 s. A footprint is now also lost if its three witnesses all fail or restart: calculated as 0.1% for the loss of a random tenth.
A master makes one more call for each group and unavailable log.

**What remains.** A change still waits while the controller and a witness are both silent, and below feature level 4. A failover of the controller after the event loses the footprints.
A writer of about 16 shared directories still overflows. Higher limits would double the main job's declarations, so they were left.

**Tests.** `FootprintTest.WitnessesReplaceSilentController`, which reads a wrong answer without the confirmation; `InvalidationSurvivesCrashOrFenceAtEachStep`, `RestartedWitnessesConfirmNothing`, `FootprintReturnsAfterInvalidation` and
`OldFeatureLevelWaitsForController`. 300 seeds from 192,142,000 passed, and 16 with 64 nodes. No cluster of 24 disks was run beside 0.3.0; that it skips the added fields was only read in the code.
