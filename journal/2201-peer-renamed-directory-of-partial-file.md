# A peer could publish a partial file by renaming its directory

**Found by** an independent, model-run review of entry 1915, whose fix covered only the crashed node.

**Cause.** The loss is in the file's inode, which the rename of a directory does not read.

| Option | Verdict |
| --- | --- |
| Store the file in each ancestor | Not built. Each crash would revoke every node's locks on the top directories. |
| Scan the list of interrupted files for each rename of a directory | Not built. One group would serve every such rename, and the list grows with each killed job. |
| A counter of losses in the map | Not built. It needs a command, a feature level and an epoch for each loss. |
| Each node that renames directories keeps an index of the list | Chosen. It replaces the crashed node's own set. |

`LossIndex` is outdated by a recovery, which the map shows, and by the loss of a shared lock, which a running node takes exclusively after it has listed a loss.
Records that can list a loss have the numbers of `kLossRecordRange`, so a scan skips those of killed jobs, and the format is unchanged. A record's files are inspected once.
A rename waits for the recoveries that are running, because their records do not exist yet.

**Tests.** `LostWriteTest.PeersRefuseTheDirectoriesAbove*`, `OnlyTheFirstRenameOfADirectoryReadsTheList`, and `test_job_that_outlives_crash_cannot_publish_directory_of_partial_file`.

**Cost.** A node's first rename of a directory, and its first after any node has left or has listed a loss, takes one lock, one scan, and one read for each newly listed file and its uncached ancestors. The others send nothing more.
During a failover, renames of directories wait for the recovery. A crashed job's temporary file or log keeps every directory above it from being renamed, until it is removed or released.

**Limits.** No rename waits over 10 s for a recovery or for the index, so it misses the files of an unavailable group. Neither does it know of a crash before the fence.

**What failed.** The first version judged each file by its inode alone, which it read without a lock. A node that had returned from a fence then refused its own directory for up to 2 s, until its next commit removed the old mark.
The simulation's checker found that in a fresh seed. A refusal now takes the file's lock, which makes that node commit (`DirectoryIsUsableOnceAFencedNodeHasReturnedWithItsBuffer`).
