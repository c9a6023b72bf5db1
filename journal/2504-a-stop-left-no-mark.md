# After a stop or an unmount, a job published its partial frame

**Found by** independent, model-run testing. `ffmpeg ... tmp && mv tmp frame` ran across `systemctl restart`, ignored `ENOTCONN`, and renamed an empty file through the new mount. Release 0.3.0 has it too. So does a crash that ends the mount.

**Cause.** The stop flushes each file, which removes its buffer mark. No process sees the writes that fail afterwards.

| At the end of a mount, mark | Verdict |
| --- | --- |
| Each file that is open for writing | On paper: it fails synchronized databases, shared logs and a gateway's complete files. |
| Only those whose writes then fail, by keeping the old connection | Not built; see [entry 2366](2366-losses-that-stay-unreported.md). |
| **Each such file that its writer has found empty or emptied, and not synchronized since** | Chosen. Entry 2366 had rejected it for its cost, which is less than a wrong frame. |

The writer's `close` is certain to fail, so no call can ever confirm such a file. A stop first waits for the RELEASE of each closed file, so no complete one counts.
After a crash, the watchdog adds these files to its report when it ends the mount.

**Test.** `test_job_that_outlives_its_mount_cannot_publish_its_new_file`, for a stop, an unmount and a crash.

**Cost.** One insertion and removal in a set and a table for each new file, and one record for each marked file at a stop; not timed.
The `> log` of each job that runs across a stop is marked too, and no directory above it can be renamed until it is removed or released.

**Still open** (`test_peer_learns_of_write_that_fails_after_mount_has_ended`). A file that had data at its open, or was synchronized, gets no mark. Its state equals that of a flushed file whose writer makes no further call, which must stay usable.
Neither does any file if the watchdog is killed too, or beyond the 256 files of a report.

**What the first version missed.** It took a peer's empty file for that peer's rewrite, skipped a writer that an earlier crash had failed (`test_stop_marks_new_file_whose_writer_a_crash_has_failed`), and marked a lock file that a read-only `open` had created.
An independent, model-run test then found more:

| Bug | Fix | Test |
| --- | --- | --- |
| Nothing waited for the marks, so a stop beside a paused peer (2 of 8) and `local down` (4 of 5) left none. | A pending mark counts as unflushed data. A stop that cannot store it now reports unsaved writes. | `test_stop_waits_for_marks_that_need_lock_of_paused_peer` |
| With that fix, 2 of 4 stops still left 500 files unmarked, because each close first waited for a flush that did not count. | Such a close omits that flush: 0 of 12. A close that first releases a file lock can still be overtaken. | None. Two attempts at a test passed without the fix too. |
| After a crash, the watchdog reported a file that a peer had rewritten and published. | A peer's request for X removes the file from the watchdog's table, even if it is only a `chmod`. A rewrite while this node has no lock on the file, as after a restart, is still marked. | The file `stale` of the first test |

A peer's `rename` can also overtake the report of a write that fails while the node is down (`test_peer_cannot_rename_before_report_of_failed_write`). The watchdog would have to hold that write until a controller confirms the report. That was not attempted.
