# SQLite's lock exempted the `fsync` of every process on its node

**Found by** an independent, model-run review of entry 1910. While any process had SQLite's locks on a database with lost writes, another one's `fsync` on that node succeeded.

**Cause.** The exemption looked only at the locked ranges.

**Fix.** It also requires that the caller is a thread of the process that holds the lock. Both ids come from the kernel. The clients of one NFS gateway are still one process.

**Test.** `test_sqlite_lock_exempts_only_its_own_process`.

**Cost.** One `tgkill` for each such lock, and only if the file has an unreported loss.
