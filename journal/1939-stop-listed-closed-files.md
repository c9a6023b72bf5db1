# An orderly stop listed closed files as interrupted

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** After `SIGTERM` beside jobs that published small files, `wutong interrupted` listed files whose only `close` had succeeded.

**Cause.** `close` returns after its `FLUSH`, and the `RELEASE` follows. The disconnection closed each remaining handle as interrupted, also one whose `RELEASE` was on its way.

**Fix.** A stop or an unmount first holds new `FLUSH` requests, and waits for the running ones, for each runnable thread to run, and for the kernel's queue. It then fails the held ones.

**Rejected.** Failing them at once would deliver their `RELEASE`, and a killed writer's file would count as complete if an inherited descriptor had been closed before.
The restart's drain also drops all pages, and waits for cached names to expire.

**Test.** `test_stop_lists_no_closed_file_as_interrupted`.

**Cost.** With open writers, a stop takes up to a thirtieth of `stop_timeout_seconds` longer, and an unmount up to 1 s. After that time, such a file can still be listed.
