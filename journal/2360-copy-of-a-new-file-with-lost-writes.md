# A job that outlived a crash published its partial file with `cp`

**Found by** independent, model-run testing; it remained after [entry 2200](2200-move-published-a-copy.md). `render > tmp && cp tmp frame`, or a `mv` to another file system, exited with 0. On 0.2.1 the job failed, because its mount had ended.

**Cause.** Only a refused or aborted `rename` made a read-only `open` fail.

The requests of `cp` equal those of `tail`, of a backup, and of LevelDB's recovery. So the rule can depend only on the file and the node.

| Refuse a read-only `open` of a file with lost writes | Verdict |
| --- | --- |
| On every node | Not built. One crash would make the lines that `fsync` or `close` has confirmed unreadable, against P1 and P2, and would fail the peers' jobs that read a shared log, which 0.2.1 did not. |
| On the crashed node | Not built. The same holds there, and a database could not recover on its own machine. |
| For the writer's session, or for processes older than the crash | Not built. It guesses which processes are one job. |
| Only the creates of a process that has such a file open | Not built. One log would stop an NFS server, and it misses a copy to another file system. |
| On every node, if the file has no confirmed contents | Not built. It needs a field in the inode, and the `> log` of each crashed job would be unreadable until root releases it. It would also stop a copy on a peer, which 0.2.1 did not. |
| On the writer's node, if the file has no confirmed contents | Chosen. A frame is such a file, and a log or database with confirmed data is not. Any other node can read it. |

**Fix.** `CrashMemory` has the files that a writer has found empty or has emptied, until an `fsync`, a synchronous write or the last `close` of their writers. The `close` of a duplicate does not count, because each `fork` and `exec` causes one.
The next process adds those with failed writers to the refused files. An `open` before the loss no longer ends that refusal while a failed descriptor remains.
For these files, this also closes the windows of an aborted `rename` in [entry 2054](2054-move-whose-rename-a-crash-aborted.md).

**What failed.** In the first version, only those calls ended that state. An independent, model-run review found that LevelDB never synchronizes its log, and that its recovery skips and deletes a log that it cannot open: hours of durable records.
A file is therefore new only until its first write is 5 s old, when that must be durable. A frame that is written for longer can again be copied. Exempting only the processes that hold a lock would have kept that, but not protected an unknown program.

**Tests.** `tests/test_copies_of_lost_writes.py`. The campaign's readers fall back to `O_RDWR` after `EIO`, so that they still verify such a file's bytes, and its checker accepts that only after a fault of their node. A campaign of 150 s with 11 faults refused 14 opens, and had no violation.

**Cost.** One insertion and removal in a table in memory for each new file; not timed. The `> log` of a crashed job is unreadable on that node until it is released, if it was new. So is a file that was empty at its open there, and that only peers have written since.

**Still open.** A copy on another node, through the next mount, or after a fence has dropped buffered writes; and the copy of a file that had confirmed contents, which is `test_copy_without_rename_does_not_publish_partial_file`.
No rule on `open` can pass both that test and `test_move_does_not_publish_copy_of_partial_file`, in which the same process reads the same state on the same node.
