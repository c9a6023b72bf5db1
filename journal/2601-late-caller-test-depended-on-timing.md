# The test of a late caller failed on two cores

**Symptom.** `test_late_caller_caches_nothing_past_lease` timed out in 4 of 18 runs on two cores or an overloaded machine. Its starved caller still waited on the partitioned node.

**Cause.** The test, in two ways. The caller's kernel stack showed both, in 3 of 18 further runs:

| The caller waited in | Why |
| --- | --- |
| Its `LOOKUP` | The partition began before the resumed node had got the inode's lock from a peer. |
| A `GETATTR` from `fuse_permission` | The node invalidated the new inode between the lookup and the permission check of `access`, as it must. |

A stall is the right answer in both. When the partition was healed in those runs, the final check saw the removal, so no stale answer was served.
The earlier guess, that the pause stalls a `GETATTR` of the parent, was not observed. But the set-up took up to 1.03 s of that grant's 1 s, and such a run would test nothing.

**Replacement.** The test waits for the reply before the partition. After the starvation, it waits until the caller has exited or sent another request, and makes the same check before it heals the network.
The set-up of all late-caller cases now verifies that the stalled request is the lookup, and otherwise kills that caller and starts again. No assertion is repeated.
