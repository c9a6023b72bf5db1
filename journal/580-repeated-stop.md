# A second `node stop` dropped writes

**Found by.** An independent test of the operator's tools.

**Symptom.** Both commands exited with 0, and the data of open files was lost.

**Cause.** Each sends SIGTERM, and any second signal ended the node's wait for its flush. The command never learned
whether that flush had succeeded.

**Fix.** Only SIGINT ends the wait. A file in the runtime directory exists until the flush has succeeded, and `node
stop` exits with 1 if it remains.

**Cost.** None.

**Test.** `tests/reproductions/commands/operator_repeated_stop_drops_writes.py`.
