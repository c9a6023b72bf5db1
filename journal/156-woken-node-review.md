# Review of the tests of a node that wakes after its fence

The reviewer is a model that wrote neither the product nor commit b97f042, which rewrote the test on real mounts.

**Requirement.** After a pause of 20 s, the node really sends stale metadata, log and data writes, the block
servers reject them, and the tests fail without the rule `fencing`.

| Test | Finding | Now |
| --- | --- | --- |
| b97f042 | As strict as its predecessor: it kept every assertion, and made one rejection certain. But both versions accepted any one rejected write, and neither ran without the rule. | `test_fencing.py` keeps that case, and adds a diskless node whose data, log and metadata writes must each be rejected. `test_removed_rules.py` runs it without the rule. |
| Its check of the log | `"changed" in log` was meant to find the path `/changed`, and matched "another node has changed the file". The log had `<inode N>` instead of the path. | The product logs the path, and the test requires it. |
| `FencingTest.RejectsStaleMetadataLogAndDataWrites`, `StaleWriteChangesNoBlock` | Sound. | Unchanged. |
| `FencingDeathTest` | It passed on any nonzero exit, and exited with 1 if the counter of fenced writes was 0, which it always is without the rule. | It requires the fatal check that follows the rejection of a version. |

Metadata is written home 200 ms after it is logged, and a partition takes several commands. The test therefore
pauses the node right after its last close, partitions it, and lets it run for 0.4 s before the long pause.

**Fencing is the first of three checks**, which running without the rule showed:

| Woken node | Without `fencing` |
| --- | --- |
| With a disk, three replicas | Its own groups have new write sets, so 25 writes were rejected for their epoch. Nothing was written. |
| Diskless | 32 writes were rejected for versions below the horizon, and the node exited. Nothing was written. |
| Simulated, with the cluster's latest version | The block is overwritten. |

So only the last row shows damage. The test on real mounts shows that a stale write gets past the fence.
Three replicas also made all three kinds reach a peer, but would not have tested the default.
