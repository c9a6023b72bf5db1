# Confirmed mapped stores became zeros while a file grew

**Found by** independent, model-run testing, without a fault. Two processes per node locked records of 100 bytes, extended the file with `fallocate`, stored through a mapping, called `msync` and unlocked.
25 of 3,477 confirmed records were zeros afterwards. Others got a false `EIO`, also if `pwrite` extended the file.

**Causes.** These come from the code and the kernel's patch. They were fixed together, so their shares are unknown.

| Cause | Fix |
| --- | --- |
| After the reply to an extending `fallocate`, Linux 7.3 zeroes the last page beyond its old size. A fill can have put a peer's bytes there, and the node had recorded that fill with the new size. So the write-back took the zeros for stores. | The size counts as unknown after such a call. A fill then records the size that the kernel is seen to have, which it publishes only after the zeroing. |
| A refresh of the attributes ends by truncating the pages to its size. If `fallocate` returned first, that erased the next store. | The reply waits for the refresh in progress. |
| A mapping can fill the last page between a synchronization's drop and its new size, so a lock's holder could get a zeroed page. | The synchronization drops the pages again once the size is final. |
| Zeros beyond the recorded size were always refused. | After the previous fix, no local holder can own the data there. In a page with a lock's boundary, such zeros now keep the stored bytes. |

The tester proposed taking the record's mutex in `fallocate`. That would deadlock: the kernel discards every refresh until the call ends, and a synchronization keeps the mutex until one succeeds.

**Result.** The same program lost 0 of 2,471 records, without an error, and 0 of 5,044 with `pwrite`.

**Cost.** One synchronization after an `fallocate` that extends a readable open file from within a page. A new file's preallocation has none.

**Tests.** `test_locked_stores_into_growing_page_are_kept` failed 3 of 3 runs on 0.3.0 with `fallocate`, and none with `pwrite`. Its first version passed there, because Python's `mmap` calls `fstat`. `PageChecksumsTest.LockedPageKeeps*`.
