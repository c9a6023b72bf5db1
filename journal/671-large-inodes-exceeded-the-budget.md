# `stat` exceeded the memory budget

**Found by** an independent test of names.

**Symptom.** A node with a budget of 64 MiB reached 298 MiB. It had called `stat` on 20,000 empty files, and then on 4,000 with an extended attribute of 60 KB.

**Cause.** Each use of an inode released the two oldest, whatever their size, so a large inode displaced only two small ones.

**Fix.** A use releases inodes of twice its own size, up to the excess. The peak is now 71 MiB.

**Cost.** None.

**Test.** `tests/reproductions/names/names_stat_exceeds_memory_budget.py`.
