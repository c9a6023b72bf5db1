# An estimate replaced a directory's explicit time

**Found by** CI, in 1 of 26 runs of `names_copy_loses_directory_mtime.py` after [the first fix](478-directory-times.md).

**Symptom.** A directory that `cp -a` had copied while a peer polled it got the current time for good.

**Cause.** A node with only IS estimated and logged the time, even if no entry had changed. Giving up IX after each call does not prevent that. The master
also withholds S while a request for X waits, and a call that fails, such as an `unlink` of an absent name, keeps IX. A logged estimate also made a
later fence of any node settle the directory at the current time.

**Fix.** Setting the time marks the inode with `has_explicit_time`. Such a directory is not estimated, and a change of an entry needs X, which clears the mark.

**What failed.** The order of messages in the CI run was not reproduced, by 165 real copies or by 600 simulated ones. The tests use failing calls instead.

**What remains.** Without the mark, a fence can still advance the times of a directory with unsettled changes once. No survivor knows whether the fenced node had shown a later time.

**Cost.** One added field in the inode, which is set from feature level 2 on. The first change after a `utimensat` revokes IS from every node.

**Tests.** `ExplicitTimeTest` and `tests/reproductions/names/names_copy_loses_directory_mtime.py`.
