# `wutong interrupted` listed a file that had been rewritten

**Found by** an independent test of the known limits.

**Cause.** Nothing recorded that the incomplete contents were gone.

**Fix.** The inode has the version of its last truncation to size 0, and the list omits a file from each older record. An interrupted rewriter gets a record of its own.

**Cost.** An added field of the inode. If an older node drops it, the file is listed again.

For a rewrite right after the crash, see 849.

**What cannot be fixed.** A file is listed if its node crashes just after the `close`. The FLUSH of a last descriptor equals that of a duplicate, and the kernel
sends the RELEASE in the background. A crash right after the reply therefore leaves the same state whether or not the file is still open, and an open one must be listed.

**Tests.** `test_lists_files_of_writers_that_died`. `tests/reproductions/writes/known_k26_interrupted_list_is_wrong.py` stays an expected failure for the last case.
