# Staging delayed appends that had returned

**Found by.** Independent test of the fix for large appends.

**Symptom.** A crash lost log lines that were 10 s old, and an append that preceded a long one of its thread.

**Cause.** The fix of 663 staged every append that might be continued, until a probe of the kernel's inode lock. Consecutive calls counted as one, and long calls occupied the probe's threads.

**Fix.** Only a request that is known to be continued is staged. The node reads the call's size when a request is full, and counts down.

**Cost.** A crash can leave a prefix of a `writev` of small segments, or of an append whose caller the node cannot trace.

**Test.** `appends_large_append_delays_other_logs.py` and `appends_next_append_delays_previous_one.py`.
