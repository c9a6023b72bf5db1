# 50 million files, and 10 million in one directory

**Problem.** Earlier runs ended at 16 million files and at 8 million entries, with memory still growing and no control for the host's drift.

One cluster of 48 four-core machines ran both loads at once, because filling one directory is bound by round trips and leaves the cores
free. The budget was 256 MiB instead of 1 GiB, so that the caches would fill early. [Entry 1844](1844-release-0-1-0-at-scale.md#growth) has the figures.
Rate and recovery time held, and the median node went through 138, 175 and 182 MiB at 14, 32 and 48 million files.

The large directory's rate during the fill swung between 1,500 and 11,000 files/s with the other load and with machines finishing their
share, so only the alternating runs afterwards compare it with a small one. Reading 12 million files back took as long as writing them,
because every run waited for its slowest machine.

**One thing bent, and is not fixed.** Two publishes on one machine took 20 s with no fault. Its node was almost idle, two of its cores were
busy, and it had invalidated every name of its mount twice since its start. On one machine, four writers in a directory with 235,000
cached names and one forced invalidation gave two stalls of 2.3 s, 1.7 s of each as the caller's own CPU time. The kernel presumably drops
the whole cached subtree when a path walk meets the outdated entry of its top directory. The node could decline this invalidation while
the kernel holds many inodes and let the peer wait for the timeout instead, but it does not count them.
