# A test for the main thread that cannot finish its exit

[Entry 2066](2066-a-killed-node-never-exited.md) had no test, because "nothing outside the kernel selects the last thread". A tracer does: with `PTRACE_O_TRACEEXIT`, a killed thread stops before it releases the memory.

`test_blocked_exit.py` runs the node's main thread from one system call to the next until the sentinel file is mapped, dirties that page, and kills the node. It releases the main thread when no other has the memory.
The thread's stack is then that of the original hang: `exit_mmap`, `fuse_vma_close`, `folio_wait_writeback`. Without the fix, the node did not exit in 4 of 4 runs.

**What failed.** Waiting until the other threads have exited: two of them close files on the mount, and wait for the watchdog too.
