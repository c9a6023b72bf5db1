# Complete files of an NFS server in `wutong interrupted`

**Problem.** NFS-Ganesha caches descriptors. After its node's restart, the list had 20 of 20 complete files, and the manual said to delete them.

Such a file gets the same requests as half a frame whose renderer has called `fsync`. Omitting both would make a rerun skip an incomplete frame.
So both stay listed, marked `synced`, and the manual says to check them.

An `fsync` logs the mark again with a slash after its path, and the next change logs it without. An earlier release copies that path unchanged
when it recovers the log, so no feature level is needed. The `fsync` does not wait for this record, so a crash just after it leaves the file unmarked.
