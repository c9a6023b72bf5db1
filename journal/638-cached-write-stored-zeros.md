# A delayed write stored zeros before Linux 6.6

**Found by** an independent test of the clients. A `write` through an `O_RDWR` descriptor stalled after it had copied its first page, while a peer
changed the size twice. `write` and `fsync` succeeded, and 3,996 of the bytes were zeros.

**Cause.** Each new size zeroes the rest of its cached page. The node checked the request only at the latest size.

**Fix.** It checks every page between the smallest and the largest size since the previous `write`. [Entry 637](637-short-write-of-zeros.md) describes what follows a match.

**Tests.** `AcceptsNoZerosThatAnEarlierSizeMayHaveStoredInWrite`, and `tests/reproductions/mappings/programs_cached_write_stores_zeros_on_debian_kernel.py`.
