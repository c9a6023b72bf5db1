# `copy_file_range` failed with `EINTR` after a peer's truncation

**Found by** fsx beside readers, on Linux 6.1.

**Cause.** A new size can zero the tail of a cached write that is under way, so the node cuts the next write short at such zeros. Only the thread that had
caused the synchronization was exempt. If a reader had caused it, a writer was suspect although it opened or locked the file afterwards.

**Fix.** Each thread whose `open`, `stat`, lock or attribute change completes after the synchronization is exempt too.

**Cost.** None.

**Test.** `test_copy_of_zeros_is_complete_after_new_size_and_open`.
