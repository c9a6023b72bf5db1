# Long appends stalled a peer's read of another file

**Found by.** Independent test of the fixes for appends and preallocation.

**Symptom.** The read took 22 s beside eight long appends on a slow link.

**Cause.** The fix of 663 probed each running append, and every probe occupied a thread until its call ended.

**Fix.** A call that is known to continue, and has sent a request in the last second, is not probed.

**Cost.** None.

**Test.** `appends_large_appends_stall_peer_read.py`.
