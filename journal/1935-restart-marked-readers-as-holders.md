# After a restart and a crash, a reader without a lock got `EIO`

**Found by** independent, model-run testing of 0.3.0.

**Cause.** `RestoreHandle` marked each handle of a file with any lock as a holder, so a later crash failed it. The node's own locks for programs and writers counted too.

**Fix.** Only a handle that a restored lock names is marked.

**Test.** `test_reader_without_lock_survives_restart_and_crash`. **Cost.** None.
