# `wutong rm` deleted files that are mount points

**Found by.** An independent test of access control and the commands.

**Symptom.** The covered file was deleted for all nodes, and the command exited with 0.

**Cause.** The batch does not pass through the kernel's check.

**Fix.** A batch with the name of any mount point is unlinked with single calls.

**Cost.** Such a batch is slower.

**Test.** `tests/reproductions/commands/access_rm_unlinks_mounted_file.py`.
