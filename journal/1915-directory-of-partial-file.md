# A job could publish a partial file by renaming its directory

**Found by** reading the fix of entry 1911, and by an independent, model-run review. On 0.2.1 such a job failed, because the crash ended its mount.

**Cause.** The loss is in the file's inode, which the rename of a directory does not read.

| Option | Verdict |
| --- | --- |
| A count of lost files in each ancestor | Not built. The buffer mark would have to change every ancestor. |
| Scan the list of interrupted files for each rename of a directory | Not built. It costs every such rename, on every node. |
| The crashed node remembers the files whose writers it has failed, and their ancestors | Chosen. Only there can a job outlive the crash. The set outlasts restarts and crashes, but not the mount. |

The same record in `CrashMemory` keeps a loss that only the watchdog has seen across a second crash, until the inode has it.

**Tests.** `test_job_that_outlives_crash_cannot_publish_directory_of_partial_file` and `test_refused_write_outlasts_second_crash_before_node_has_joined`.

**Cost.** After a crash, one read for each such file and its ancestors, for which renames of directories wait up to 10 s. Otherwise none.

**Still open.** A program that copies the file, as `shutil.move` does after any failed `rename`, still publishes it. Only failing its reads would stop that, and those must work for a database's recovery and an operator's check.
Stores that the kernel had not written back leave no loss if the mount ends: no request announces them, and marking each mapped file for as long as it has pages would fail idle ones.
