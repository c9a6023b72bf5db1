# A caller was checked against an old mode

**Found by** an independent test of the core. A user read a file in a directory that a peer had closed to it a second earlier, and the first
user after a restart got a false `EACCES`.

**Cause.** The first reply for an inode whose record had been evicted, or for the root, needed no synchronization. A concurrent
invalidation made the kernel discard it and use its old copy.

**Fix.** Such an inode is synchronized first.

**Cost.** One synchronization per lookup of an inode that the kernel has and the node's table of 32,768 records does not.

**Tests.** `core_revoked_directory_stays_searchable.py` and `core_first_user_after_restart_gets_eacces.py` in `tests/reproductions`.
