# Snapshots held files that had entered or left an excluded directory

**Found by** an independent, model-run test of snapshots.

| Symptom | Cause | Fix | Test in `SnapshotTest` |
| --- | --- | --- | --- |
| A file that was renamed into the directory was held by each later snapshot, in which it had no name. | `is_excluded` was only ever cleared. | The rename preserves the inode and sets the flag. The inode then keeps its generation, like an unlinked one, so its map pages are still preserved for earlier snapshots. | `FileThatEntersAnExcludedDirectoryIsHeldOnlyByEarlierSnapshots` |
| A large file that left it was held by snapshots from before its creation. | Its pages had generation 0. | A page's pre-image starts at the first generation in which its inode is visible. The inode's own history gives that, so no field is added. | `FileThatLeavesAnExcludedDirectoryIsNotHeldByEarlierSnapshots` |

**Rejected.** `EXDEV` would make `mv` copy terabytes, and would fail a program's `rename`.

**Cost.** The first fix needs feature level 4, because an earlier node preserves no page of an excluded file.

**What remains.** A file is still held if its last other link is removed while it has one in an excluded directory: an unlink does not know where the remaining link is.
