# The unit tests of timeouts, sizes and padding were deleted

**Found by** a review of the history. Commit 3e52f98 replaced the classes of the kernel boundary, and deleted their unit tests.
`TimeoutGuard` stayed, without any test.

**Fix.** `timeout_guard_test.cc` restores its three tests unchanged. `policy/kernel_inode_test.cc` checks the rules for sizes, padding and
kept pages on `KernelInode`, which replaced `InodeTracker`. They found no fault. The tests of timeouts for files have no successor, because
files no longer get any.
