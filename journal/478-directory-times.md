# Times of shared directories

**Found by.** Independent tests of names and at scale, and a check of the known issues.

**Symptom.** `cp -a` lost a directory's time while a peer polled it. `tar` reported a change 0.2 s after 95 writers had finished. The time decreased
after the crash of a node that had read it.

**Cause.** `setxattr` and `rename` kept IX, so peers estimated the time. Of more than 16 writers, a sample had to be idle for proportionally longer. A
fenced node never logs its estimate.

**Fix.** Both calls give up IX. If the sample has been idle for only 0.1 s, the other writers are asked too. A directory with unsettled changes is
settled at the current time if a node has been fenced since its inode was written.

A [second fix](670-explicit-directory-time.md) was needed for `cp -a`.

**Cost.** One message per writer when such a directory is opened.

**Tests.** `tests/reproductions/names/names_copy_loses_directory_mtime.py`, `tests/reproductions/names/scale_tar_fails_after_many_writers.py`,
`tests/reproductions/names/known_k28_directory_time_decreases.py`.
