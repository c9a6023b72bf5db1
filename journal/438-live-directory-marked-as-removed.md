# An existing directory listed as empty

**Found by** an independent check of recorded histories.

**Symptom.** An open directory with files listed nothing, after an `rmdir` on its node had removed another directory.

**Cause.** In the kernel's only retry, the node removed whatever had the name. The kernel then marked the directory that it had looked up as removed.

**Fix.** The retry also requires the directory that the kernel has looked up, unless that one has been removed too. Otherwise `rmdir` or `rename`
fails with `EBUSY`, and changes nothing. Holding the name's lock from the lookup to the request was rejected, because no request need follow.

**Cost.** `EBUSY` if peers move a directory away from that name during both attempts. A [later fix](675-ebusy-for-unused-directories.md) limits that to a directory in use.

**Tests.** `NameRetryTest.LastRemovalSucceedsOnlyIfLookedUpDirectoryIsRemoved` and `tests/reproductions/names/history_live_directory_appears_removed.py`.
