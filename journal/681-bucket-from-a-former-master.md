# A former master served an outdated bucket

**Found by** the simulation's campaign with disk changes, after an unrelated change had shifted its schedules.

**Symptom.** Just after a node was drained, `rmdir` gave `ENOENT` for a directory that existed. In a directed test, 38 lookups of existing names failed.

**Cause.** Before it releases a directory, a node stages its changed buckets at their primaries. It had the new map, and so staged one at the new primary.
The next holder and the former primary still had the old map, so that master granted the bucket with its old contents. By reading, a create there would have overwritten the other names of the bucket.

**Fix.** If a bucket's primary has changed, the release also waits for an answer from the new master. That serves only after every node has reported, and so has its map.
Blocks that are home need no wait, because a replica leaves the write set only after its node has installed its retirement.

**Cost.** One message per node and group after each change of a primary. Such a release waits until that master has rebuilt its locks.

**Test.** `MasterChangeTest.FormerMasterServesNoOutdatedBucket`.
