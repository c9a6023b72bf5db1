# A slow scan of descriptors missed former holders

**Found by** repeated runs of `test_descriptor_beside_that_of_exited_holder_prevents_no_change`, a strict expected failure. It passed in two runs on a machine with a load
average of 130, 1,600 processes and 33,000 open files.

**Symptom.** The `mkdir` that should have given `EIO` succeeded after 2.0 s.

**Cause.** If the known holders of a lock from an earlier mount have exited, the node searches the descriptors of all processes for one that may have inherited it.
That scan had a timeout of 2 s, because it can wait for a request that waits for it. After the timeout, only the exited holders stayed listed, so
any other process could write, also one that had inherited the lock. The search for a fenced holder's mappings had the same timeout, and then found none.

**Fix.** `DescriptorScan` counts its steps, and `LinuxProcessInspector` gives up only after 2 s without one. The three callers no longer have a timeout of their own.

A second scan of only the caller's ancestors after the timeout would have been quicker. But it does not help the search for mappings, and its result cannot be kept:
with one known user, a later scan accepts only that user's open file description.

**Cost.** On such a machine, the first change after a remount, and the rejoin of a node that had an exclusive lock and a writable mapping, wait for the whole scan.

**Test.** That test, with `strace -e inject=statx:delay_enter=300` on the node: it passed wrongly before the fix, and fails as expected with it. No test of the suite
makes the scan slow, because enough descriptors for that would slow the scans of all parallel tests.
