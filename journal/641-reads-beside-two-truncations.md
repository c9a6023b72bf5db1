# Reads failed with `EINTR` while two nodes truncated their file

**Found by** an independent test of the clients. Loads from a mapping got `SIGBUS` too.

**Cause.** The fix of entry 403 holds a short page fill until the kernel has the smaller size. A local truncation makes the kernel discard that size, and
waits for the page. The node ended this deadlock by failing the fill.

**Fix.** If the file has a readable handle, a truncation keeps its cluster lock until the call has ended, as a split append does. A fill waits for up to 10 s.

An independent test of the fix found stalls of 2 s: the probe waited behind a `rename` of the file that needed the peer. A truncation now keeps its lock for
only 5 ms after any local `rename`, `link` or `unlink`.

**Cost.** A peer that needs the lock next waits for one probe, or for 1 s if the truncating thread gets no CPU.

**What remains.** After either timeout, and before Linux 6.6 beside an extending `write` through `O_RDWR`, a peer's truncation can still fail a fill.
`fuse_perform_write` waits for the page before it sends any request.

**Tests.** `programs_read_fails_with_eintr.py` and `appends_truncation_stalls_rename.py` in `tests/reproductions`.
