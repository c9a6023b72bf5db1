# `wutong info` exceeded the memory budget

**Found by.** An independent test of access control and the commands.

**Symptom.** Sixty calls on a deep path took 1.8 GiB.

**Cause.** Each call kept every inode of its path.

**Fix.** It keeps the last one, and reads the parent again for `..`.

**Cost.** One read for each `..`.

**Test.** `tests/reproductions/commands/access_info_exceeds_memory_budget.py`.
