# An existing directory listed as empty

**Found by** an independent check of recorded histories.

**Symptom.** An open directory with files listed nothing, after an `rmdir` on its node had removed another directory.

**Cause.** In the kernel's only retry, the node removed whatever had the name. The kernel then marked the directory that it had looked up as removed.

**Fix.** The retry also requires the directory that the kernel has looked up, unless that one has been removed too. Otherwise `rmdir` or `rename`
fails with `EBUSY`, and changes nothing. Holding the name's lock from the lookup to the request was rejected, because no request need follow.

**Cost.** `EBUSY` if peers move a directory away from that name during both attempts. The tree model accepts it only if a directory had the name
during the call, and later existed under another name.

**Tests.** `NameRetryTest.LastRemovalSucceedsOnlyIfLookedUpDirectoryIsRemoved` and `tests/reproductions/history_live_directory_appears_removed.py`.
