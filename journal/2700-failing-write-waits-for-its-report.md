# A peer's `rename` overtook the report of a failed write

**Found by** independent, model-run testing. After a crash, a job's last write failed with `ENOTCONN`, and a peer renamed the partial frame at once: 6 of 6 runs. The end of a crashed mount had the same race with its report of the new files,
and a test had been given a wait that hid it.

**Cause.** The watchdog sent its report and its failing reply at the same time. The report needs a commit of the map, and each peer must install that epoch.

| The reply waits for | Verdict |
| --- | --- |
| The controller's reply to the report | On paper: it precedes the commit. |
| The commit | On paper: a peer with a slow link could still rename. |
| A barrier over all nodes | Not built: 600 calls for each file, from a process that is no member. |
| The node's next process | On paper: a script that logs to the mount before it starts the node would wait for itself. |
| **The commit, and then each live node's heartbeat with that epoch** | Chosen. The heartbeats already carry it. |

**Fix.** `wutong-exit` sends an `AwaitLossesRequest` beside the report, and returns the files to the watchdog after its reply. Until then the watchdog holds each write to them, and does not end the mount.
A held write passes to the node's next process, which stores the loss before it fails the call. The wait ends after 5 s, or at once if no controller accepts a connection.
The request needs no feature level: a controller of 0.3.0 fails it, which costs those 5 s.

A write is not held before the pages are dropped, because its caller's locks could block that drop or the node's exit. Such a file is in the epoch of the fence, for which a peer's lock waits.

**Found on the way.** A report that could not end the lease and preceded the fence never reached the map, because only a further report copied the files. The fence now does.

**What failed.** The first version recognized a stopped cluster by `ECONNREFUSED`, which no error of a call carries. Each `local down` with an open new file then took 5 s longer.

**Tests.** `test_peer_cannot_rename_before_report_of_failed_write`, `test_mount_does_not_end_before_report_of_new_file` and `test_held_write_fails_without_confirmation`; `LostWriteTest.ConfirmationOfReportWaitsForSlowPeer` and `FenceAfterLeaseHasFilesOfEarlierReport`.
The first was an expected failure that paused the reporter for good, which no bounded wait can pass. It now resumes the reporter after 1 s, and requires that the write has not returned by then. Its old form stays as `test_peer_cannot_rename_before_late_report`.
`test_job_that_outlives_its_mount_*` has lost its wait. The original script gives `EIO` for 6 of 6 frames.

**Cost.** The first failing write to each file, and the end of a crashed mount with open new files, take up to a heartbeat and a round longer, which is 0.7 s. Without a quorum they take 5 s longer.
The controller scans its nodes once per round for each waiting request. No node gets a further message.

**Still open.** A report that takes over 5 s. A write that fails before the fence, if a peer already has the file's exclusive lock.
