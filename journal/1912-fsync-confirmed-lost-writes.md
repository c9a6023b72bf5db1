# `fsync` and an NFS COMMIT confirmed a file that a crash had emptied

**Found by** independent, model-run testing: `dd conv=notrunc,fsync`, `touch tmp && sync tmp`, and an NFS 4 client's `fsync` through Ganesha all succeeded for 0 bytes.

**Cause.** Any writable `open` erased the node's record of the loss, and Ganesha opens a new descriptor for each COMMIT. After a fence or a refused write-back, a failed `close` counted as the report.

**Fix.** The inode records whether an `fsync` has reported the loss (entry 1910). The report need not be durable, because without it only a further `fsync` fails.
Failing every `fsync` until a release was rejected: a database could not even roll back.

A further independent test found that the stalled `fsync` of a killed caller still counted as the report. An abandoned call now reports nothing (`test_fsync_of_killed_caller_is_no_report`).

**Tests.** `LostWriteTest.EachLossIsReported`, `FailedCloseAfterAFenceIsNoReport` and `LaterWriterDoesNotHideTheLoss`.

**Cost.** None while the inode is cached and has no loss. The `fsync` that reports takes X. One through a failed descriptor now waits for the cluster.
