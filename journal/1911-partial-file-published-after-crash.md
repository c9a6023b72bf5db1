# Jobs published partial files after a crash

**Found by** independent, model-run testing. After `SIGKILL` of the node and a start, `oiiotool`, `ffmpeg`, bash and Python exited with 0 and replaced a good file with a partial one. On 0.2.1 the mount ended, and they failed.

**Cause.** They ignore the error of `close`. `rename` was refused only while the failed descriptor was open (entry 1851).

**Fix.** The buffer mark of entry 1910. A write that fails because of the crash is a loss too, although nothing was dropped, since the same programs ignore the error of their last write.
The watchdog passes those files to the next process, together with the ones whose dirty pages it has dropped.

**Tests.** `LostWriteTest`; `test_loss_outlasts_close_and_restarts_until_file_is_rewritten`, `test_write_that_a_crash_refuses_is_a_loss` and `test_stores_that_a_crash_drops_are_a_loss`.

**Cost.** That of entry 1910. A log whose writer's node has crashed cannot be rotated by `rename` until an operator releases it.
