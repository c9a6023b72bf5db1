# A peer's snapshot mount gave `ENOENT` after `create` had returned

**Found by** an independent, model-run test of snapshots: for 10 to 14 ms, after 2 of 150 creations.

**Cause.** `create` returns when its own node's map says `ready`. A peer listed from its own map.

**Fix.** Every node has seen the phase Settling by then. A node that lists in that phase first sends the controller a change without effect, which returns with the current map.

**Rejected.** Another barrier would call all nodes, and make `create` wait for a failed one.

**Cost.** One call to the controller for each listing while a snapshot is settling.

**Test.** `SnapshotTest.EveryNodeListsOneAsReadyOnceItsCreationHasReturned`.
