# A rename after a crash published an empty file

**Symptom.** A program wrote a temporary file, its node crashed and started again, and the program renamed the file before closing it. The rename succeeded, and peers read an empty or partial file.
Only the later `close` failed. An independent check of the promises found it, 3 of 3 times.

**Cause.** `rename` and `link` fail while a *writable* handle has dropped changes. A crash restores its writers as read-only handles that have lost a lock, so that they need no cluster to close.

| Option | Verdict |
| --- | --- |
| Restore them as writable handles | Each `syncfs` would fail until their close, and each would count as a writer of a program. |
| A new flag in the handle and in the saved state | Exact, but it adds a field to the format. |
| Look for a handle that has lost a lock and is older than the file's last drop | Chosen. It also survives an orderly restart, and only a file with a drop pays for the search. A read-only descriptor that has lost its lock on such a file blocks the rename too. |
| Also fail the first rename after the writer's close, as for `fsync` | Not built. That close has failed, and a log's rotation hours later would get the error. |

The campaign's checker now accepts `EIO` from a `rename` or `link` that overlaps a crash of its own node.

**Test.** `test_file_gets_no_new_name_until_its_failed_writer_is_closed`.
