# After a restore of the whole cluster, old file handles opened other files

**Found by** an independent, model-run test of the runbook. [Entry 1987](1987-file-handles-after-a-restore.md) has the cause and the first options.

**Fix.** Each merge of group 0 stores a new value in the map, derived from the controller's random term. A restored cluster merges every group before it serves it. A mount takes the value at its first entry,
which follows a read of the root directory, and uses it as the generation of all its inodes. The kernel then refuses a handle of another generation. The value passes through restarts and crashes, and stays 0 below feature level 4.

| Other option | Why not |
| --- | --- |
| The value in the header of group 0, as 1987 proposed | The first mount after a merge would have to write, so a cluster that can only read could not be mounted. |
| The controller's term itself | Each failover of the controller would invalidate handles at the gateway's next boot. |
| A floor for the counters that rises with the time | 2^36 numbers over 30 years are 72 a second, and one reservation takes thousands. One wrong clock would use the group up. |

**Cost.** No call, and no write. Nothing tells a restore from a failure of both replicas of group 0, so after a power loss of the whole cluster the handles of earlier mounts give `ESTALE` too.
Two mounts have different generations if such a merge came between their starts. The manual already had NFS clients mount again whenever their gateway's mount ended.

**What remains.** A backup from below feature level 4 starts at that level, where no merge sets the value. Two starts have the same generation with a probability of 2^-32.

**Tests.** `test_handle_from_before_restore_opens_no_other_file`, `test_generation_of_handles_outlasts_node_process`, `RestoredSnapshotTest.EachStartFromOneBackup*`.
The last replaces the expected failure `InodeNumbersAfterAnEarlierStartAreNotIssuedAgain`, which asserted one possible fix: the numbers are still issued again.
