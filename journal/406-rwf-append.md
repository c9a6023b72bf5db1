# `RWF_APPEND` overwrote a peer's append

**Found by** an independent test of the known limits.

**Cause.** A WRITE does not show the flag. The kernel puts its own, outdated size into the offset.

**Fix.** A write at a size that the kernel may have had first succeeds only if the file has that size, where both readings agree.
Otherwise the node reads the flags of `pwritev2` or `io_submit` from the caller. Those of io_uring cannot be read, so that write gets
`EAGAIN` after a synchronization, and its retry is right either way.

A 32-bit program has other call numbers, none of which is a write in the 64-bit ABI, so one table serves both. If the node may not read
the call at all and the file is larger than the offset, the write gets `EINTR` after a synchronization.

**Cost.** Both errors also hit a write without the flag. Most runtimes repeat a call after `EINTR`; C's stdio does not. If the file is smaller,
an untraceable write goes to its offset and overwrites nothing: a node without privileges cannot lower the kernel's size, so each retry would fail.

**Tests.** `tests/test_write_flags.py`, `tests/reproductions/writes/known_k2_rwf_append_overwrites_peer.py`.
The `EAGAIN`, the `EINTR` and the hole are expected failures in the former.
