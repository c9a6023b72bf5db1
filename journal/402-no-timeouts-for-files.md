# A file's timeouts outlived their lock

**Found by** independent tests of names and of the known limits. For 1 s after a peer's `close` and `rename`, every `open` read the old
file, in 15 of 15 rounds with a cached file of 32 MiB or more. On a preemptible kernel, a cached read across the old end of a growing
file returned zeros.

**Cause.** A reply counts as applied when its thread sleeps or has used 0.5 ms of CPU time. `fuse_dentry_revalidate` drops all pages of a
changed file before it starts the entry's timeout, so the node's expiry came first. And under an attribute timeout, a thread reads
pages without any request, so the node could not wait for it before it raised the size.

**Fix.** Only directories and absent names get timeouts; applying those replies does no unbounded work. Pages stay cached. A stricter
test of the thread cannot work, because a sleeping thread may be waiting for the node.

**Cost.** Each `stat`, `open` and `read` of a file makes requests. On a busy machine, a `stat` took 56 µs, a cached `pread` 26 µs, and
an `open` with a read 161 µs; earlier measurements gave 4.0, 0.9 and 51 µs.

**Tests.** `names_old_file_after_rename.py` and `known_k4_growing_file_reads_zeros.py` in `tests/reproductions`. The tests that remove a
rule for grants now use directories (`tests/test_directory_grants.py`).
