# Two exchanges of a file and a directory never ended

**Found by** one of three whole CI runs: both tests of `test_linearizability.py` stalled for 120 s. No release has it; it came with [entry 2162](2162-renames-onto-one-name.md).

**How it showed.** In 11 of about 100 further runs of that workload, two nodes stayed in `rename`, nearly always with `RENAME_EXCHANGE`, and lookups on the third waited behind them.

**Cause.** In a shared directory, a call releases its file, locks the buckets, and locks the file again with a timeout. The peer takes the file meanwhile, and waits for the directory that the call has pinned.
After the timeout they swap roles, with twice the timeout, for ever.

**Fix.** After its first timeout, a call keeps to the lock order and does not release the file. That was wrong too; [entry 2061](2061-one-timeout-fed-all-others.md) replaced it.

**Test.** `HotNameTest.ExchangesOfFileAndDirectoryEnd`, which does not end without the fix. On real nodes, 63 runs with the fix had no such stall, but those beside them without it had only one.

**Cost.** Such a pair still waits 250 ms once. A call that has timed out can cause one timeout of each other caller; that is not measured on many machines.

**Wrong guesses.** We first suspected two later commits, and compared builds in different minutes. The workload derives its calls from the clock, so only builds that run side by side are comparable.

## Another stall, which stays open

Under a load average of 140, 3 of 112 runs had one node that had not ended 8 s after the workload, with and without the changes of entries 2100 to 2243.
A `rename` or `rmdir` held a directory's lock and waited for its GETATTR, while the node's own lookup for a [refresh](1420-refresh-of-peers.md) waited for that lock. What the GETATTR waits for, and whether it ends, is not known.
It may be the stall of 120 s that `test_contended_trees_and_open_writers_survive_faults` once had. Over 130 faults beside that test's workload did not show it.
