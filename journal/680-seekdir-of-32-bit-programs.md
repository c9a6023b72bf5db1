# `seekdir` was wrong in 32-bit programs

**Found by** an independent test of clients.

**Symptom.** A listing that resumed with `seekdir` ended early or never. Without large-file support, `readdir` and `stat` gave `EOVERFLOW`.

**Cause.** An offset has 62 bits and `st_ino` has 53. `telldir` returns a `long`.

**Fix.** At the first READDIR of a descriptor, the node reads its caller's system call. For an i386 call, it numbers the offsets of that descriptor.

**Cost.** One read of `/proc` per listing, and about 70 bytes per name while a 32-bit program has the directory open.

**What remains.** The `EOVERFLOW`. glibc makes the same `getdents64` and `statx` calls with and without large-file support, and checks the inode number itself. So the
node would have to give 32-bit numbers, which cannot be unique, to the programs that work now. A caller whose system call it cannot read keeps the long offsets.

**Tests.** `tests/test_32_bit_listing.py` and, still failing, `tests/reproductions/names/clients_32_bit_listing_is_empty.py`.
