# `shutil.move` published a copy of a partial file

**Found by** independent, model-run testing. After a crash, `rename` gave `EIO`. `shutil.move` then copied the file over the good frame, and the job exited with 0. On 0.2.1 it failed, because its mount had ended.

**Cause.** Python, like `mv a b || cp a b`, takes any failure of `rename` for a reason to copy. Reads of a file with lost writes succeeded.

| Option | Verdict |
| --- | --- |
| Fail the reads | Not built. `shutil` truncates the target between its `open` and its first read, so the good frame would be gone. |
| Fail every read-only `open` of such a file, everywhere or on the crashed node | Not built. Nobody could read the log of a crashed job, a backup of the tree would fail, and SQLite opens a hot journal read-only first. |
| Fail it only for the process whose `rename` was refused | Not built. A shell's `cp` is another process. |
| Refuse to create or truncate the refused target while the source is open | Not built. It misses a copy to a further temporary name, and one that opens its target first. |
| After a failed `rename` or `link`, fail each read-only `open` on that node | Chosen. It ends with the loss. Other nodes, and descriptors that can write, still read the file. |

The set of those files outlasts restarts and crashes, but not the mount. A refused directory adds the files with lost writes below it.

**Tests.** `test_move_does_not_publish_copy_of_partial_file` and `test_move_does_not_publish_copy_of_directory_with_partial_file`.

**Cost.** One lookup in an empty set for each read-only `open`. A log that `logrotate` has failed to rename cannot be read on that node until it is released.

**Still open.** A copy that follows no `rename` publishes the file (`test_copy_without_rename_does_not_publish_partial_file`). Its requests are those of `tail`.
