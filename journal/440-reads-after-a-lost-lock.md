# A descriptor kept reading after it had lost its lock

**Found by** an independent test of the known issues.

**Symptom.** After a fence, the holder of a shared lock read a peer's half-written update.

**Cause.** A read of pages that another process had cached sends only a GETATTR, which ignored its handle.

**Fix.** That request fails if its handle has. Files have no attribute timeout, so every `read` sends one. A mapping, `splice` and `sendfile` send
none, and can still return the pages that another descriptor has cached.

**Cost.** None.

**Test.** `tests/reproductions/file_locks/known_k13_lock_holder_reads_after_fence.py`.
