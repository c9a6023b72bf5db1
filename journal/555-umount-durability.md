# `wutong umount` returned before the writes were durable

**Found by.** An independent test of the operator's runbooks.

**Symptom.** A kill after the command lost the data of 200 open files.

**Cause.** The command only started the closes.

**Fix.** It waits for the node's synchronization, and exits with 1 if that does not end or the node does not answer.
`test_unmount_returns_and_releases_callers` required exit code 0 from a stalled node; it now requires 1 and the message,
and keeps its other assertions.

**Cost.** The command takes as long as the flush, and at most 25 s.

**Test.** `tests/reproductions/mounts/operator_umount_is_not_durable.py`.
