# A controller that was restored with its earlier release deleted every snapshot and quota

**Found by** independent, model-run testing of restores, in 3 of 3 runs.

**Symptom.** Controllers without data disks were restored from before the upgrade, and started once with 0.2.1. Afterwards the cluster had no snapshot, schedule or quota, and health was `ok`.

**Cause.** The old controller took the later map that a storage node offered, skipped the fields that it did not know, and committed the rest as a descendant of that map.

**Fix.** An old program cannot be changed, so the offering node checks. A controller now states its highest feature level with the map that a joining node fetches. The node offers no map
above both that and the fetched map's level; it waits and logs the remedy. A node also refuses its own stored map of a higher level, and a controller refuses a map that the offering program cannot have decoded whole.

**Cost.** Releases up to 0.3.0 state no level. After a takeover on a controller of 0.3.0, upgraded nodes therefore wait until another node has restored the map, or that controller is upgraded.

**Not covered.** A controller of 0.3.0 that has a data disk reads a map of level 4 from it, and restores that by itself. A field of the map that must survive this needs a new disk format.

**Tests.** `test_controller_restored_with_its_earlier_release_drops_no_quota`, and `MapVerifierTest.RestoresNoMapOfWhichAProgramMayHaveDroppedFields`.
