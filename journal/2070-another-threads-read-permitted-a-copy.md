# Another thread's read let `shutil.move` publish a partial file

**Found by** independent, model-run testing of the [guard against copies](2500-a-copy-fails-at-its-target.md). Beside a thread that read a child's output every 10 ms, the 3rd, 7th and 54th move succeeded. No release has the guard.

**Cause.** The guard ends at a read between the two opens. It had first counted the thread's own reads, which gave a pool of threads false errors, and then those of the whole process.

**Fix.** After a `rename` or `link` has given a thread `EIO`, only that thread's reads count. The other option was to drop the file's pages at each open, so that a pool's read is a request; another reader could refill them first.

**Cost.** A pool whose thread had such a failure in the last hour can get those false errors again, while it keeps a file with lost writes open that another thread has read from the cache.

**What remains.** A copy without a failed `rename`, in a process whose other threads read.

**Test.** `test_read_of_other_thread_permits_no_copy_after_failed_rename`.
