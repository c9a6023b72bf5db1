# Contents changed under old times

**Found by.** An independent test with studio tools.

**Symptom.** After a pause, `make` and incremental `tar` skipped a file that had changed since they last read it.

**Cause.** Writes and creates that were redone after a fence kept the times of the original calls.

**Fix.** They get the time of the redo. An explicitly set modification time stays.

**Cost.** None.

**Tests.** `tests/reproductions/writes/studio_pause_hides_change_from_backup.py`, `tests/reproductions/writes/studio_pause_changes_bytes_under_same_times.py`,
`DurabilityPointTest.RedoneWriteHasLaterTimesThanAPeerSaw`.
