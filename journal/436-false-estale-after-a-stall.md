# A stalled call on a healthy node failed with `ESTALE`

**Found by** `test_contended_trees_and_open_writers_survive_faults`, and by an independent check of recorded histories.

**Symptom.** While a peer was down, a `rename` stalled for 5.3 s, and an exchange for 3.5 s. Both then failed with `ESTALE`.

**Cause.** The node uses `ESTALE` to make the kernel repeat a call, which the kernel does only once. A stall allowed a second one in three ways.
They come from reading the code; the two records do not show which one occurred.

1. The node forgot a retry after 5 s without a request. A retry sends none while it waits for a kernel lock that a stalled call holds.
2. An unlinked inode is freed 2 s after its lookup. A lookup that stalled for longer then failed with `ESTALE`.
3. So did every request for a directory that had been freed since the path walk entered it.

**Fix.** A retry is forgotten only once `/proc` shows that its thread is not blocked. A lookup whose inode was freed reads the name again.
A freed directory is empty, like one that was just removed; a request for its attributes gets `ESTALE` only if the call has a retry left.
`bind`, which the kernel never repeats, no longer counts as having a retry.

**Cost.** The kernel caches no directory's attributes while a retry is blocked.

**Tests.** `NameRetryTest.RetryThatWaitsForKernelLockGetsNoSecondEstale` and `NameRetryTest.RetryFindsFreedDirectoryEmpty`.
