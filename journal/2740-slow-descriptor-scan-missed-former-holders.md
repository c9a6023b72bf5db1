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

**Still open.** This scan also caused the stall of 47 s in journal 2072, which was wrongly ascribed to a survey of the free space. Each waiting change started another scan
after the timeout, so the mount served one change every 2 s. Now a scan that ends either finds users or erases the lock, so the next callers need no scan of all processes.
But all changes wait for that one. With 24 busy threads at nice -10 on the node's core, the longest publish took 5.4 s, 10.4 s, and twice over 25 s; before the fix
2.2 s, 17.9 s and over 25 s; and 0.6 s without the lock. A scan that gets no CPU for 2 s still counts as stalled, and is repeated.
The remaining fix, which was not attempted, is to check only the caller's ancestors before its change, and to scan all processes in the background.

**Test.** `DescriptorScanTest.TimeoutCountsFromLastStep` fails with a fixed timeout. `pages_holder_stores_through_inherited_mapping.py` had failed in 4 of 13 runs on saturated cores.
The expected failure above, with `strace -e inject=statx:delay_enter=300` on the node: it passed wrongly before the fix, and fails as expected with it. No test on real mounts
makes the scan slow, because enough descriptors for that would slow the scans of all parallel tests.
