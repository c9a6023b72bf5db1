# `open` with `O_CREAT` failed with `ESTALE`

**Found by** an independent test of names.

**Symptom.** 2% of such opens failed while peers kept creating and removing a symbolic link of that name.

**Cause.** If a link appears between the kernel's lookup and its CREATE, the node makes the kernel repeat the call. The same race in that only retry
reached the program.

**Fix.** If the retry's lookup finds the name absent, it creates the file itself, so no CREATE follows. The kernel then checks the new file's mode,
so an open whose mode denies its own access keeps the race.

**Cost.** Such a create waits for a flush, and `inotify` reports no `IN_CREATE` for it.

**Tests.** `NameRetryTest.RepeatedOpenCreatesItsFileInLookup` and `tests/reproductions/names/names_create_fails_with_estale.py`.
