# A `rename` replaced a region that a peer had just created

**Found by** reading [entry 2440](2440-regions-removed-by-rename-or-batch.md).

**Cause.** The lock that excludes a peer's Berkeley DB is on the inode of `__db.001`. While that name is absent there is nothing to lock, and the `rename` can then wait, as for the flush of its source.

**Fix.** In a directory without that lock, a `rename` onto an absent `__db.NNN` runs as if it had `RENAME_NOREPLACE`. After `EEXIST`, it takes the locks of an `unlink` and starts again.

**Cost.** One lookup, only for those names.

**Test.** `RegionRenameTest`.
