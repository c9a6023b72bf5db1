# A peer overwrote a running program

**Found by** an independent test with studio tools.

**Symptom.** `cp NEW PROGRAM` on one node crashed the program on another.

**Cause.** `ETXTBSY` comes from a counter in each kernel.

**Fix.** The handle of an `execve` holds a shared file lock on a byte beyond those that programs can lock, and takes it again after a fence. A writable `open` or a `truncate`
of a file with an execute bit fails if that byte is locked. No message changes.

**Cost.** A round trip to the inode's lock master for each `execve`, and for each such `open` or `truncate`.

**What remains.** A descriptor that was writable before the program started, and a write while the program's node is fenced.
The first needs a lock for each writable descriptor, which was not attempted; it is an expected failure.

**Tests.** `tests/test_running_programs.py`, `tests/reproductions/names/studio_peer_overwrites_running_program.py`.
