# A resumed node completed the calls of killed jobs

**Found by** an independent test of file data.

**Symptom.** A node was paused, its jobs were killed and rerun on a peer, and the node resumed. It then completed a killed job's `rename` or
`ftruncate` over the rerun's closed output.

**Cause.** Only a poll found killed callers, after 100 to 200 ms. A rejoin takes 40 to 70 ms, and a pause without a fence needs none.

**Fix.** Each request has the time at which its caller was last known to be alive: just before the request was read, or the start of the
latest poll. If that time is over 250 ms old when the change is about to take effect, `SessionRunner` has the caller checked and
starts the attempt again.

**Cost.** One read of `/proc` for each change in progress after the node has been delayed.

**Test.** `tests/reproductions/writes/data_killed_job_undoes_rerun_after_pause.py`, and `data_killed_async_writer_overwrites_rerun.py` for AIO.
