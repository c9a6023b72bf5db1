# The campaign reaches a large farm's modes

**Problem.** Deferred lock messages, relayed and piggybacked home writes, hints, more stripes and spread directories start at 30 to 128 nodes. The campaign has 3 to 9, apart from five seeds of 64.
The changes of entries [2101](2101-lock-calls-carry-home-writes.md) and [2102](2102-hints-for-readers.md) had been run under random faults mostly in patched builds, and with few right hints.

| Option | Verdict |
| --- | --- |
| A threshold for each mode in `NodeOptions`, as [2015](2015-bounds-under-overload.md) planned | On paper: it passes through four layers, and gives combinations that no cluster has. |
| **One node count that replaces a smaller one** | Chosen. `ScopedClusterScale` sets it for a thread, as `ScopedRuleRemoval` does, and each threshold reads it through `ScaleNodeCount`. |

The campaign's publish renamed without the kernel's lookups, and onto few names, so it gave no hints. From seed 600,000,000 on, it publishes new names as a render does, and the other calls often use the latest of them, also before its rename.

Those seeds also terminate ephemeral nodes, and run commands together. Each earlier range gave half of its faults to its own addition, so kills and pauses had become rare. Only a quarter of the new seeds keep that mix.

**Wrong guess.** Two early seeds made groups unavailable with concurrent stops. The injector had run a stop without ending the controller's pause, which so became a fence.

One seed of about 2,300 gave `EIO` for a rename. Its ephemeral node was cut off for longer than a retention of 5 s, and so was deleted with the outcome of its log. The history now records such a call as one without a reply, so its change may or may not have happened. Removing the short retention instead was tried first, and was rejected in review.

**Result.** Over 3,500 seeds, on several commits, showed no lost or stale data and no stall. Without `hint_needs_recorded_name`, 10 of 40 seeds fail.

**Not reached.** The segment trees of [2160](2160-cold-read-of-one-file.md) need files of many MiB and more readers. The create paths of [2141](2141-round-trips-under-the-directory-lock.md) are in the FUSE handlers, which the campaign does not run.

**Test.** `LargeFarmCampaignTest` runs 30 seeds, and fails if one of ten counters stays 0.
