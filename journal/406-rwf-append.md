# `RWF_APPEND` overwrote a peer's append

**Found by** an independent test of the known limits.

**Cause.** A WRITE does not show the flag. The kernel puts its own, outdated size into the offset.

**Fix.** A write at a size that the kernel may have had first succeeds only if the file has that size, where both readings agree.
Otherwise the node reads the flags of `pwritev2` or `io_submit` from the caller. Those of io_uring cannot be read, so that write gets
`EAGAIN` after a synchronization, and its retry is right either way.

**Cost.** That `EAGAIN` also hits an io_uring write without the flag. A caller that `/proc` does not show, or a 32-bit program, still writes
at the offset: failing it would fail every `pwrite` at an outdated size.

**Tests.** `tests/test_write_flags.py`, `tests/reproductions/known_k2_rwf_append_overwrites_peer.py`.
