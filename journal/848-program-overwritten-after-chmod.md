# A peer overwrote a running program after `chmod -x`

**Found by** an independent test of the page cache.

**Symptom.** The truncation succeeded instead of giving `ETXTBSY`.

**Cause.** Only a file with an execute bit was checked for a running program, because the check takes a round trip.

**Fix.** The inode records that a `chmod` or an ACL has removed its last execute bit, and such a file is checked too.

**Cost.** An added field of the inode, which an older node drops. One round trip for each later writable `open` of that file.

**Tests.** `test_program_stays_busy_without_its_execute_permission` and `tests/reproductions/mappings/pages_peer_overwrites_program_after_chmod.py`.
