# A lock call that spanned a fence

**Found by** independent tests of recorded histories and of the control plane.

**Symptom.** `flock` returned 0 after a rejoin, while a peer held the lock. Conversely, a `flock` that had never returned made the fence
drop another process's writes.

**Cause.** A handle counted as a holder from the master's grant. The handler then waited for the file's attributes, possibly through a
fence, and replied with success regardless.

**Fix.** `SetFileLock` confirms the grant after that wait, under the lease and in the same incarnation, and otherwise requests the lock again.
A fence fails only handles with a confirmed grant.

**Cost.** None.

**Tests.** `FileLockFenceTest.GrantThatEndsBeforeItsReplyIsRequestedAgain`, and in `tests/reproductions`:
`history_flock_succeeds_after_fence.py` and `control_stalled_lock_call_drops_writes.py`.
