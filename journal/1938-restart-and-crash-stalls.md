# Three stalls around a restart or a crash

**Found by** independent, model-run testing of 0.3.0.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `SIGTERM` during a restart, peers' lock calls waited 29 s. | The next program stopped before it had joined, so its reservation stayed. | It first waits until that has ended, for up to a quarter of `stop_timeout_seconds`. | `test_stop_during_restart_releases_locks` |
| With many mapped pages, a crash ended the mount although the node had started at once. | `crash_timeout_seconds` also limited the keeper's drop of pages. | The drop gets 60 s more once a node has connected. | `test_mount_survives_crash_with_slow_page_drop` |
| After a restart or a crash, the eviction of a large closed file blocked the event loop until the node was fenced. | The set of such files was lost. | It is saved and mirrored. | `test_closed_large_file_gets_no_attribute_timeout` |

**Cost.** Such a stop takes as long as the join. A long drop keeps the starting node from serving its disks, as it did before the mount ended.

**Left.** Release 0.3.0 does not save its large files. Assuming that every old file of 4 MiB is one would take the attribute timeouts from all frames.
