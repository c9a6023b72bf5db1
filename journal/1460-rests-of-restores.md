# The last silent cases of restores

**Problem.** Three rows of the known issues gave old data or hid blocks without an error.

## A rolled-back controller whose partner joined after the backup

Entry 1303 assumes that a hidden history needs two storage nodes of the saved map. One suffices: the second replica can be a substitute on a node that first joined in that history.
The assumption was in three places, and the first draft of the fix found only one.

| Place | Before | Now |
| --- | --- | --- |
| `CanWriteWithoutOthers` | Two silent storage nodes | One, with a replica |
| `IsStopRecordSufficient` | One silent storage node was harmless | Only while every controller answers |
| `ReleaseUnverifiedGroups` | Every storage node is responsive | Unchanged; see below |

**Cost.** A cluster in which only some controllers have disks now behaves as one in which all have: a crash of one while another is down can need `trust-disk`.

**What failed.** Releasing the groups only if no controller has a disk closes the case, and passed its unit test. It made
`test_majority_restarts_after_power_loss_once_its_data_is_confirmed[other nodes]` stall: after a power loss, a diskless controller does not boot, and every disk is back.
Every running node has the same state in both executions, so the rest is a limit. It needs a partition, a first join during it, a restart of every other node, two absent machines and a restore.

**Not chosen.** Admit a new storage node only while two others run, so that a silent or later witness always exists. That costs nothing after a power loss, but forbids adding a
replacement to a cluster with one surviving server.

## A disk from after the backup, without a map

`disk add` already drops such a disk's copies of healthy groups. It then confirmed the rest, which are the copies that a merge or resync would trust. The confirmation is removed, so the disk
stays refused until health is `ok` and `disk add` can drop everything. The cost: a disk that was removed at feature level 1 cannot supply a damaged block later.

## etcd and both replicas restored, without a third storage node

This has no fix. The running servers have exactly the state of a power loss at the time of the backup, after which the third does not boot, and the cluster must then start.
A workstation could be a further witness. One whose map shows a later write counter already stops the cluster, which covers backups older than 10 minutes. Entry 1304 rejects the rest, and
no witness helps if every later machine is off. The row moved to the limits.

## Failing seeds

| Seed | Trace |
| --- | --- |
| 242,701,127 | etcd is emptied. Only the third node has the last epochs, and it starts 60 s later. |
| 242,700,311 | Likewise; only the former controller has epoch 7, and it starts after the wait of 30 s. |
| 284,101,111 | Likewise; the two nodes with the last epochs start over 30 s after the others. |
| 284,103,019 | Passes now. It was reported with the same message, and was not traced on the earlier commit. |

Each stops with `MAP_DIVERGED`, and the checker finds no lost write or old read. These are the two rows of [entry 983](983-two-rollbacks-of-etcd.md). The unverified groups of the first seed wait for
the late node, which is correct.
