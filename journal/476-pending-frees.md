# Freed space was not usable

**Found by.** An independent test of the data path, and a rare failure of `test_freed_space_is_usable_at_once` under load.

**Symptom.** The truncation of an unlinked, open file freed nothing beyond 64 MiB. Separately, a write failed with `ENOSPC` just after a large file
was deleted.

**Cause.** The reclaimer waited for the close before it freed stale pages. The second failure did not repeat; by the code, a free counted as not
pending if one step of it took 3 s for any reason, or if the log's checkpoint took 5 s.

**Fix.** Stale pages are freed first. Only the wait for the lock counts toward the 3 s, and an unfinished checkpoint counts as a pending free while
all groups are writable.

**Cost.** On very slow disks, `ENOSPC` comes later.

**Tests.** `tests/reproductions/space/data_truncated_unlinked_file_keeps_space.py`. No test shows the two timeouts.
