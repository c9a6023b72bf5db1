# Two old data disks are merged under a later map

**Found by.** Review of the fix for 760.

**Symptom.** Two of three machines were restored whole from a backup, and the third lost its etcd data. In 1 of 2 runs, all 100 later files were absent, and health was `ok`.

**Cause.** Only etcd has the write counters that reveal an old disk. The third node's later map is restored, and a merge then trusts any two disks of a write set.

**Fix.** None yet, and none was built. The epoch of the map on each data disk (760) is evidence: it is below the disk's `attach_epoch` in the restored map.
It is no proof, because a node can crash before that save, and the save can fail on a full disk. Counting such a disk as old would let `accept-loss` give up intact files.
A fix should declare that epoch, mark the disk in its past write sets, and leave a group unverified while `may_have_old_disk` is set and every online member of a set is marked. `--trust-running-nodes` would end the wait.

**Cost.** None.

**Test.** `runbook_old_replicas_and_etcd_lose_files.py` is expected to fail.
