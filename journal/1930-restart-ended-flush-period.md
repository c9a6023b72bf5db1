# After a restart, `close` returned with one copy

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** A program kept a written frame open across `wutong node restart`. A storage node then failed, and `close` succeeded with 7 to 9 of 16 frames on one disk.

**Cause.** `Restarter` calls `Synchronize` before each attempt, and that was a requested flush, which empties `unflushed_blocks` and `unflushed_name`.
The fix of entry 1760 changed only the flush of the drain, and its test did not make that call. `wutong fsck` and a refused restart make the same call, so they ended the period too.

**Fix.** `Synchronize` is a collective flush, except after the mount has been disconnected.
Release 0.3.0 still saves an empty set. So after a restart from it, each file with a stored change and no later `fsync` counts as wholly unflushed.
Its next flush reads the file's map, but only if some group lacks redundancy, and then takes the usual path.

**Rejected.** Marking such a file as written by a peer needs no new code. But that path neither waits for a resync nor covers the map pages and the name, and a restarted storage node always has a short resync.
A collective flush in a stop too would report unsaved writes whenever a close waits for an unavailable lock master.

**Test.** `LostReplicaTest` with `kCloseAfterRestart`, whose helper now synchronizes as the daemon does, `kCloseAfterSynchronize` and `kCloseAfterUpgrade`.

**Cost.** None for a publish. Once, after an upgrade from 0.3.0, a `close` beside a failed replica rewrites all of the file's blocks in the affected groups, and not only the recent ones.
