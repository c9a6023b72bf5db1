# A former holder without a main thread overwrote a peer's data

**Found by** an independent test with ordinary programs.

**Symptom.** A program's `main` had ended with `pthread_exit`. After a fence, the thread that had taken a `flock` changed files without an error.

**Cause.** `/proc/PID/fd` is empty for such a process, so its locked file counted as closed.

**Fix.** The node reads the descriptors and mappings of a live thread.

**Cost.** None.

**Test.** `tests/reproductions/file_locks/programs_holder_without_main_thread_overwrites_peer.py`.
