# `accept-loss` stopped at a file named `lost+found`

**Found by.** An independent test of the operator's tools.

**Symptom.** It ended halfway with "Not a directory".

**Cause.** The repair took any inode of that name as its directory.

**Fix.** It uses `lost+found.1`, and so on, if the name is not a directory. The command prints that path.

**Cost.** None.

**Test.** `tests/reproductions/disks/operator_accept_loss_fails_beside_lost_found_link.py`.
