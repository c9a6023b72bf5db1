# A second `node stop` dropped writes

**Found by.** An independent test of the operator's tools.

**Symptom.** Both commands exited with 0, and the data of open files was lost.

**Cause.** Each sends SIGTERM, and any second signal ended the node's wait for its flush.

**Fix.** Only SIGINT ends that wait.

**Cost.** None.

**Test.** `tests/reproductions/operator_repeated_stop_drops_writes.py`.
