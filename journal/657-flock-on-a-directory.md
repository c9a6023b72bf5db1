# `flock` on a directory excludes no peer

**Found by** an independent test of the known limits. **Open.**

**Symptom.** Programs on two nodes both get an exclusive `flock` on one directory.

**Cause.** `fuse_dir_operations` has no `flock` member, so the system call goes to `locks_lock_file_wait`, which uses only the local inode. This was read
in Linux 6.1.197. No flag of INIT or OPENDIR changes the operations of a directory.

**Why no fix is possible.** Two programs that open a directory on two nodes send the same requests whether or not they then call `flock`. The opens must succeed, or
two nodes could not list one directory. Both `flock` calls then return without a request, so no node can delay or refuse either. `/proc/locks` shows a lock only after its
call has returned. A lock that the node held in advance would fail every `LOCK_NB` call, also on a single node.

**Test.** `tests/reproductions/file_locks/known_k29_directory_flock_excludes_no_peer.py`, an expected failure.
