# `node run` and `local down` exited with 0 after losing writes

**Found by.** A review of the commands' exit codes.

**Symptom.** With the cluster unavailable, both commands ended a node that had accepted writes, and reported success.

**Cause.** `node run` recorded the loss only in a file that `node stop` reads. `local down` ignored each node's reply. It also left out mapped stores,
and the node accepted further writes until it was killed.

**Fix.** Both exit with 3. The code is not 1, because systemd would restart a node that was told to stop; the unit has `RestartPreventExitStatus=3`.
For `local down`, the node writes back mappings and disconnects before its flush. A paused node reports nothing.

**Test.** `test_exit_code_reports_unsaved_writes` in `tests/test_command_results.py`.

**Cost.** None.
