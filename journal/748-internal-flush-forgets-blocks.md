# An internal flush let `close` return with one copy

**Found by.** Independent test of storage faults under load.

**Symptom.** After a `SEEK_HOLE`, or another node's `ENOSPC`, and then the loss of a replica, a file's first `fsync` left its data on one machine.

**Cause.** Those, and a write without buffer room, flushed the file and cleared its list of written blocks, although its writer had been told nothing.

**Fix.** Such a flush only commits.

**Cost.** None.

**Test.** `load_close_after_seek_has_one_replica.py`, also with `--seek`.
