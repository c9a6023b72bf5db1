# `accept-loss` left a lost link in its inode

**Found by** independent, model-run testing. After the loss of two nodes, about 30 of 200 files with two links stayed in the quota of their lost link, and `wutong du` omitted them at the other one.

**Cause.** The repair corrected only the link count. An inode also records its latest entry, by which `du` places it, and its links below quotas.

**Fix.** The repair carries the entries that `fsck` has found, and the inode forgets all others, as after an `unlink`. It costs nothing outside a repair.

**Test.** `QuotaTest.RepairOfLinkCountForgetsLostLink` fails without the rule.
