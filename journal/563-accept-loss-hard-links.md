# `accept-loss` listed one hard link of each file

**Found by.** An independent test of the operator's runbooks.

**Symptom.** Half of the deleted paths were in neither list.

**Cause.** A finding had one path.

**Fix.** A finding has all the links of its inode, and both lists print them.

**Cost.** None.

**Tests.** `GroupLossTest.*EveryHardLink*` and `tests/reproductions/disks/operator_accept_loss_omits_hard_links.py`.
