# A fenced node's buffered writes changed a running program

**Found by** a review of the limits.

**Cause.** A fence ends the lock that makes a peer's `execve` give `ETXTBSY`, and the node stores its buffers when it returns. The limit's reason was that a peer cannot know of those writes. That predates the [buffer mark](1910-lost-writes-in-the-inode.md).

**Fix.** `execve` of a file with lost writes gives `ETXTBSY`, and the node logs why. That covers a fenced node's buffer, and also a program that a crash has left incomplete.
The first build gave `EIO`, which the [differential test](2600-differential-restart-test.md) refused for a file that its writer still had open.

**Cost.** One check of the cached inode for each `execve`. A program that only counts as having lost writes must be released before it runs.

**What remains.** A mapped store has no mark.

**Test.** `test_buffered_write_does_not_change_program_that_started_during_fence`.
