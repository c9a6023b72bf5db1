# A crashed node that returned to 0.3.0 issued a directory's alias twice

**Found by** an independent, model-run audit of mixed releases. A node was upgraded, crashed, and 0.3.0 continued its mount. After the next move of a directory, a path read and overwrote another directory's frame, in 3 of 3 runs. No release has the bug.

**Cause.** 0.3.0 numbers aliases with a count, and takes the next count for unused. When aliases became hashes, the watchdog stopped recovering that count, and the new program's `RestoreState` made up for it. 0.3.0 does not.

**Fix.** The watchdog recovers the count again, and the copy in `RestoreState` is deleted. It costs nothing.

**Test.** `NodeIdTableTest.SavedCountCoversRecoveredAliasesOfThePreviousRelease` now starts from the watchdog's records, and also checks what 0.3.0 would receive.
