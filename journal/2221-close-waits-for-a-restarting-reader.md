# `sendfile` ended at the old size while the reader's node restarted

**Found by** independent, model-run testing: 4 short copies or faults in 35 restarts, each after a peer's `close` or `fsync` had returned.

**Causes.** A restart is a fence, but its kernel keeps the sizes of its open files. The [refresh](1951-close-waits-for-the-readers-kernels.md) missed such a node in four ways:

- After the handover of its mount, the old process answered with success, also for a refresh that the handover had cancelled.
- The sender gave up when the incarnation ended.
- Between its incarnations the node holds no lock, so the master did not list it.
- The new process answered at once until it had pinned the file.

**Fix.** The restart's reservation, which every node has before the handover, already lists the open files. The sender calls each node that has reserved the file, until it answers or the reservation ends.
The old process fails the call once it has no mount, and the new one counts a restored file as open.

The known issues had called this a limit of Linux. That holds only for a crash or a fence, where peers must not wait.

**Rejected.** Failing the call without a kernel cache, as the finding suggested, covers only the first cause. A [raised size](1440-old-sizes-and-pages-without-a-request.md) during the restart would give `FIONREAD` a size that the file never had.

**Cost.** The `close` of a changed file that a restarting node has open, in any mode, waits for that restart, or up to 30 s if the node does not return. If that node has over 1,024 open files, this holds for every file that existed before.
The publish of a new file waits for nothing.

**Tests.** `test_sendfile_does_not_end_at_old_size_during_restart`. The finding's script has 0 short copies in 728 closes and 987 truncations, during 8 restarts each. `test_sendfile_does_not_end_at_old_size_during_fence` is the remaining expected failure.
