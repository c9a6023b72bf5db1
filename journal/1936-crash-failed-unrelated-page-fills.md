# A crash killed the readers of an unrelated file with `SIGBUS`

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** One job called `fsync` on a mapped file, and another unlocked a third file. In 6 of 32 crashes, a reader of an unchanged texture got `SIGBUS`, and in 3 of 24 a short read.

**Cause.** A killed node exits only when its workers have left the kernel. The unlock's worker waited for the inode lock of the held `FSYNC`.
The keeper did not know what a thread waited for, so it failed all page fills every 10 ms, and other requests only later. Any thread in state D started that, even one that waited for a disk.

**Fix.** Only blocked workers count. Each records the file whose pages it may wait for, and the keeper fails the least harmful requests first:

| After | It fails |
| --- | --- |
| At once | The `FSYNC` of a writer that fails anyway |
| 20 ms | The reads of the files that blocked workers have recorded |
| 40 ms | Every request but a read |
| 200 ms | The reads of files that are open for writing |
| 2 s | Every read, because the mount would otherwise end |

**Left.** A reader of the very file whose pages the node was dropping can still get `SIGBUS`. No error code makes the kernel repeat a fill more than twice, and the keeper has no data to answer with.

**Test.** `test_mapping_survives_crash_while_worker_waits_for_another_file`.

**Cost.** One `gettid` and three atomic operations per drop or refresh, on the worker.
