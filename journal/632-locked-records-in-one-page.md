# Stores to locked records in one page failed

**Found by** an independent test of the known limits. Two nodes each locked 64 bytes of one page and stored to them. The second `msync` gave `EIO`.

**Cause.** A write-back has the whole page, and a checksum does not show which of its bytes were stored.

**Fix.** For a page within which an exclusive byte-range lock begins or ends, the node keeps the bytes that the kernel got. A write-back then changes
only those that differ. It is still refused if a peer has given one of them another value, or if no such lock was taken.

**Cost.** Up to 4 MiB, for the 1,024 most recently locked pages. A lock reads its boundary page once if the kernel has cached it.

**Tests.** `tests/reproductions/mappings/known_k24_locked_stores_to_one_page_fail.py` and `page_checksums_test.cc`.
