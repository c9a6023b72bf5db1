# The campaign could not see a dropped write of a process without a lock

**Problem.** The campaign accepts `EIO` on any node that a fault has hit, so it passed while a fence [dropped unrelated writes](1260-what-a-fence-drops.md).

**Decision.** The clients of `tests/campaign/bystanders.py` write files that no peer uses, beside an idle lock holder. Only the exit of their node may fail them.
They have their own option, because CI's `test_linearizability.py` sets `runs_all_workloads`.

| Clients | Result on 0870ca8, with 4 nodes |
| --- | --- |
| Renderer, `mkstemp` publisher, mapper, second writer, and a holder that locks for up to 5 s | No violation in 6 faults |
| The holder keeps the lock while the second writer has the file open | No violation in 4 pauses and partitions |
| Also a job that writes, and exits 0.2 s later without a `close` | 2 lost files in the same 4 faults |
| Each holder locks the file of its own node's writer | 2 lost files, and 2 second writers with `EIO`. The fixed program has no violation. |

**Wrong guess.** The first runs seemed to have too few faults. In fact all nodes' holders locked one file: `multiprocessing` reused the memory of each freed `RawValue`.
A lock call of 80 s showed it.

The holder opens its file read-only, because with a writable descriptor `EIO` is the documented result. The renderer, publisher and mapper have not been seen to fail on 0870ca8.
