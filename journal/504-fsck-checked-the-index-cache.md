# `fsck --data` checked the index in the cache

**Found by** the independent test of the package. With every stored copy of a leaf corrupt, `fsck --data` printed `clean`. The next restart lost the cached copy, and the file.

**Cause.** Scans take index nodes, and the blocks of up to 512 B in them, from the cache.

**Fix.** After each scanned page, the comparison has the replica verify both copies of that range's index nodes. The store rewrites a damaged node, from the cache if necessary, before it answers.

**Cost.** `fsck --data` reads the whole index twice. An extension of `ScanBlocksRequest`, which the earlier release ignores.

**Test.** `tests/reproductions/commands/package_fsck_checks_cache_instead_of_disk.py`.
