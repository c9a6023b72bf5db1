# Berkeley DB lost commits on two nodes

**Found by** an independent test of the known limits: ten commits succeeded, and five remained.

**Cause.** An environment keeps its locks and its cache in mapped files, which are coherent only within one node. Unlike SQLite and LMDB,
it holds no file lock by which the node could notice.

**Fix.** Each `O_RDWR` handle of `__db.001` holds a lock that excludes other nodes, whose `open` fails with `ENOLCK`.

**Cost.** An environment works on one node at a time.

**Test.** `tests/reproductions/file_locks/known_k6_berkeley_db_loses_commits.py`.
