# Two fixes kept a node from starting

**Found by.** An independent test of the fixes to the commands.

**Symptom.** A node without root never started under a parent that it cannot write, and no node restarted with a full
runtime directory.

**Cause.** The first reserved its mount point with a dead mount that it could not replace. The second wrote a new pid
file while the old one held its page.

**Fix.** Only root reserves the mount point, and the old pid file is truncated first.

**Cost.** None.

**Test.** `tests/reproductions/tools_unprivileged_node_never_starts.py`,
`tests/reproductions/commands/tools_full_runtime_directory_prevents_restart.py`.
