# The rename of a mapped file stalls other renames

**Found by** an independent test of 668, which caused it. **Not fixed.**

**Symptom.** While a file with 512 MiB of mapped stores moves to another directory, the node's other renames between directories wait for 1 to 21 s, depending on the load of the disks.

**Cause.** `lock_rename` takes the mount's rename lock before the lookups of the two names, and keeps it until the reply. The node first learns of the file under that lock, and must store its pages before the name.

| Option | Why it lost |
| --- | --- |
| `sync_file_range` first, for large requests instead of one for each page | It was built. In three alternating runs on a busy machine, the stall was 4.6 to 7.2 s instead of 6.3 to 21.1 s. |
| Reply `ESTALE`, and store the pages before the kernel's repetition takes the lock again | The kernel repeats a call only once, and a peer's change of either name needs that repetition. |
| Undo 668 | A peer would read zeros under the final name, which is worse than a stall. |

`msync` or `close` before the `rename` avoids the stall.

**Test.** `tests/reproductions/mappings/appends_mapped_rename_stalls_other_calls.py` is an expected failure.
