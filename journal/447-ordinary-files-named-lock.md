# A shared lock on `render-lock` gave `ENOLCK`

**Found by** an independent test with studio programs.

**Symptom.** Two nodes could not share a lock on the first byte of an empty file whose name ends with `-lock`.

**Cause.** That name alone identified LMDB's shared memory.

**Fix.** The descriptor must also be `O_RDWR`, and the file at least 128 bytes long. LMDB sets that size under an exclusive lock, so the node checks it
again after a grant.

**Cost.** A node that opens a new `MDB_NOSUBDIR` database just as a peer creates it waits until the peer closes it, instead of getting `ENOLCK`.

**Test.** `tests/reproductions/file_locks/studio_ordinary_lock_file_gets_enolck.py`.
