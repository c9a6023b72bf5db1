# The campaign could not see a dropped write of a process without a lock

**Problem.** The campaign accepts `EIO` on any node that a fault has hit, so it passed while a fence [dropped unrelated writes](1260-what-a-fence-drops.md).

**Decision.** The clients of `tests/campaign/bystanders.py` write files that no peer uses, beside an idle lock holder. Only the exit of their node may fail them.
They have their own option, because CI's `test_linearizability.py` sets `runs_all_workloads`.

| Clients | Result on 0870ca8, with 4 nodes |
| --- | --- |
| Renderer, `mkstemp` publisher, mapper, second writer, and a holder that locks for up to 5 s | No violation in 6 faults |
| The holder keeps the lock while the second writer has the file open | No violation in 4 pauses and partitions |
| Also a job that writes, and exits 0.2 s later without a `close` | 2 lost files in the same 4 faults |

**Wrong guess.** The second writer was expected to fail on 0870ca8. It does in a direct test, where the holder's descriptor is `O_RDWR` and the fault follows the write at once.
The campaign's holder opens the file read-only, because with a writable descriptor `EIO` is the documented result.
So only the exiting job has been seen to find a real bug.
