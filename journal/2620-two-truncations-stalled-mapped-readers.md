# Two truncations by path stalled for 30 s beside mapped readers

**Found by** independent, model-run testing, without any fault. The longest `truncate` and page fault took 30 to 60 s.

**Cause.** A truncation keeps the file's lock until its call has ended ([entry 641](641-reads-beside-two-truncations.md)), but for at most 1 s while a peer waits. One by path also waits for its peers' kernels, and
two of them make each other wait for that second ([entry 2222](2222-extending-truncation-waited-for-itself.md)). So the peer often lowered the size before the reply, which still had the larger one.
The kernel applied that reply, and waited for a page. Its fill waited for the kernel to take the smaller size, which the kernel discards during a truncation. Each of the kernel's three attempts ended after 10 s.

**Fix.**

- If the lock was given up, the node takes it again for reading before the reply, keeps it until the call ends, and replies with the smaller of the two sizes. The kernel's size is then never too large.
- The timeout of 1 s counts from the reply, so it cannot expire just as the kernel applies that.
- If the lock is lost after the reply all the same, a fill fails after 200 discarded refreshes instead of 10 s. That takes a thread without a CPU for 1 s, or a local `rename`, `link` or `unlink` within the call.

**Rejected.** The tester proposed only the last part. Each stall would have become a `SIGBUS`. Without a condition on the reply, it would also have failed fills that merely wait for the truncation's own peers.

**Result.** The tester's load, 40 s per run on a busy machine: the longest call took 32 s before (one run), and 2.0 s afterwards (two runs).

**Cost.** One more request for the lock, only after a timeout. A peer can wait for a starved caller for up to 1 s after its reply, in addition to the time before it.

**Tests.** `ConcurrentTruncationTest`.
