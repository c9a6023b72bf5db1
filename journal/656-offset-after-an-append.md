# An append leaves a wrong file offset

**Found by** an independent test of file data. **Open.**

**Symptom.** After an `O_APPEND` write that follows a peer's, `lseek(SEEK_CUR)` does not give the end of the appended bytes.

**Cause.** `fuse_direct_write_iter` and `fuse_cache_write_iter` call `generic_write_checks`, which sets the position to the kernel's size, before
their first request. The reply has only a byte count, and `fuse_file_llseek` answers `SEEK_CUR` without a request. This was read in Linux 6.1.197.

**Why no fix is possible.** Let two nodes with the correct size S start an append of n bytes at the same time. Both kernels choose S before either node
learns of a call, so both offsets become S + n if both calls succeed. One record ends at S + 2n. No invalidation, however early, changes that.

| Alternative | Result |
| --- | --- |
| Have the kernel repeat the call | `fuse_dev_do_write` rejects `ERESTARTSYS`. |
| Fail the second call with `EINTR` or a count of 0 | Passes the test, because Python repeats it. C's stdio or coreutils would lose each log line that follows a peer's. |
| `FUSE_WRITEBACK_CACHE`, which sends a GETATTR first | The kernel then ignores the size in each reply. |
| `FOPEN_NONSEEKABLE` for appenders | Fails every `lseek` on them, also with one writer. |

A file lock around the append gives the right offset.

**Test.** `tests/reproductions/writes/data_append_leaves_wrong_file_offset.py`, an expected failure.
