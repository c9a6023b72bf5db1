# A killed node never exited, and its watchdog did not notice

**Found by** a CI run. `test_mount_ends_before_its_timeout` killed a node just after its first writable open. Ten minutes later its main thread was still in `exit_mmap`, `fuse_vma_close` and `folio_wait_writeback`, and the mount hung.

**Cause.** The node briefly maps a file of its own mount, to renew the write-back by which it notices `syncfs`. The last thread to release the memory waits for that file's write-back, which the watchdog must fail.
But the watchdog learns of the exit through `PR_SET_PDEATHSIG`, which the kernel sends only after the main thread has released the memory. So they wait for each other whenever that thread is the last. By the code, 0.3.0 has it too.

**Fix.** The watchdog also checks once a second whether the main thread is exiting. Sending its signal by hand ended the hung process in 7 ms.

A robust mutex in shared memory would tell it at once, but needs a new field in memory that two releases share. It was not built.

**Cost.** One read of `/proc` a second.

**Test.** None forces it: nothing outside the kernel selects the last thread. The check itself has therefore not been seen to fire.
