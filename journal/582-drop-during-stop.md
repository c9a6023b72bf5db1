# A stop or unmount succeeded while it dropped a write

**Found by.** An independent test of the fixes to the commands.

**Symptom.** Directly after a pause, in which a peer had changed an open file, both commands exited with 0 although the
node dropped its writes.

**Cause.** The closes of the disconnection took the error, and the flush skipped files that awaited revalidation.

**Fix.** Both wait until no file needs a flush, and compare the node's count of drops.

**Cost.** None.

**Test.** `tests/reproductions/commands/tools_stop_succeeds_after_dropping_writes.py`.
