# A crash failed writers that had lost nothing, and later jobs' stores

**Found by** independent, model-run testing. An idle `O_RDWR` descriptor from before a crash made the node refuse every later write-back of that file. A `numpy.memmap` job lost its stores, and `sync FILE` succeeded.

**Cause.** The node did not track which handles had unflushed data (entry 1701), so all writers failed, and a failed mapping shares its pages with new ones. A refused write-back left no record once its descriptors were closed.

**Fix.** A refused write-back is a lost write (entry 1910). `CrashMemory` lists the files whose writers have nothing to flush, and those writers continue unless the watchdog sees a write or a dirty page.
The next process withdraws their files from the recovery's list of interrupted files, and marks them in its own log.

Committed but unflushed data does not suffice: the record of the blocks whose redundancy `close` must check is gone. While any exclusive lock was held, `O_RDWR` writers still fail, because a former holder could store through a mapping.

**Tests.** `test_flushed_writers_continue_after_crash`, `test_resumed_writer_is_listed_only_if_it_is_interrupted` and `LostWriteTest.RefusedWriteBackIsALoss`.

**Cost.** Two lookups in memory for each open, write, flush and close.

**A wrong guess.** `syncfs` was expected to succeed after such a crash. It still fails once, which is the safe answer.

**A bug of the fix.** A continuing handle forgot that its writer had been killed, so its parent's `close` withdrew the file from the list. The handle's record now has that state (`test_killed_writer_of_inherited_descriptor_stays_listed`).
