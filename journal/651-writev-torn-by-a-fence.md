# A fence tore a `writev` append

**Found by** an independent test of recovery.

**Symptom.** A peer's record lay inside a `writev` of 128 segments that had reported success.

**Cause.** After a fence, a request checked the file's size only if the previous one had about 1 MiB. The kernel splits at 256 pages, which
short segments fill with far fewer bytes.

**Fix.** Every request that may continue an append checks the size. If a peer has changed it, the node reads the call's length from the caller. The request
proceeds only if it is the whole call, or if the call has one buffer and the previous request was too small to be part of one. Otherwise the write is short.

**Cost.** After a fence, a thread's next append can fail with `EINTR` if its length cannot be read, or if it is split too.

**Test.** `tests/reproductions/writes/recovery_fence_tears_writev_append.py`, and `changes_append_after_fence_fails_with_eintr.py` for a next append that is small.
