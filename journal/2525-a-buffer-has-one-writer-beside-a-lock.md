# A fence kept a holder's writes in a file that another process had written

**Found by** a review of the limits. [Entry 1260](1260-what-a-fence-drops.md) had rejected the fix for its cost.

**Cause.** A fence keeps or drops a file's buffer whole, and must keep the writes of a process without a lock.

**Fix.** While any exclusive file lock is held on the node, a write first commits another process's buffered writes to its file. A buffer then has one writer.

**Cost.** Two processes that append 50 bytes to one log in turn, in three alternating runs on a loaded machine: 185, 245 and 232 µs for each write without a lock on the node, and 1,740, 1,589 and 1,629 µs with one. A publish has one writer, and pays nothing.
If the holder wrote last, the fence now fails the other process's descriptor too, as it already did once that process's writes were committed.

**What remains.** A mapped page has no author, and an exiting orphan is not recognized; see [entry 1540](1540-mapped-files-that-a-former-holder-shares.md).

**Test.** `test_fence_drops_write_of_holder_to_file_that_another_process_has_written`.
