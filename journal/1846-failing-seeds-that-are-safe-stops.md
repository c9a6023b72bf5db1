# Seven failing seeds: five safe stops, an `EIO` and a slow `chmod`

Five failed with "calls do not complete after the faults". None reported a lost write or a wrong answer.

| Seed | Trace | Class |
| --- | --- | --- |
| 206100148 | One replica of a log is killed. 23 ms later its node writes a checkpoint, which reaches only its own disk. That copy is damaged, and the node is killed. | [Entry 707](707-corrupt-unacknowledged-write.md), with a checkpoint in place of a record |
| 407201283 | The same, but the first replica's new process has already started, and has not joined yet. | The same |
| 296100092 | etcd is rolled back repeatedly. The only node that has saved the lost epochs starts last, and the others stop with `MAP_DIVERGED`. | [Entry 983](983-two-rollbacks-of-etcd.md) |
| 407202604 | The same after one rollback, which loses two epochs 0.3 s after their commit | The same |
| 297200850 | The same after two rollbacks | The same |

**Why not use the other checkpoint slot.** The disks equal those after an acknowledged checkpoint and a rollback of the intact replica. That checkpoint can have named a new record group.
The older one does not, so a recovery from it would silently omit acknowledged records.

**The checker.** Its one exempt stall now covers a checkpoint, under the same four conditions. The first seed then passes every check after `accept-loss --log`, and is a test. This widens the exemption.

The second seed still fails, because the checker requires that both replicas' processes started after the write. With a temporary patch that also accepted this earlier start, it passed every check after `accept-loss --log`.
The right condition is that the incarnations to which the write was addressed have crashed; the checker does not record those yet.

The last three need an operator to [select a history](../docs/runbooks.md#two-histories), which the campaign does not do, so their data was not read back.

## Seed 297200616: `EIO` for confirmed entries

Group 37 is on two disks. One node stops, the operator removes its disk, and the other disk loses an index leaf. The repair completes from the damaged source, with that range marked as lost. The removed disk returns 58 s later.
Two listings then give `EIO`, and the checker reports the 14 names below them as absent. No call gave a wrong answer, and no last valid copy was deleted.

This is the case of [entry 1520](1520-salvage-of-hidden-inodes.md): the returned rows cannot be verified, so they are not served. It is not a stop that ends without loss. With `accept-loss` patched into the campaign,
one directory lost its entry and moved to `/lost+found`; every other name and all contents passed, and so did `fsck`. The known issues lacked the case, and now list it.

**Not fixed.** The returned disk's rows, merged with the substitute's later writes, would be right unless that disk is an old copy. Proving that needs its write counter to outlive its removal, which was not built. The seed still fails.

## Seed 307200422: a `chmod` waits for over 30 s

It reports that removals from full disks time out while a node is down. **Wrong guess:** alternating deletions. No removal had begun, and no disk was in its reserve: the test was at file 2,045 of 8,907 in its `chmod` phase.

`RepeatWhileFreeing` repeats a survey for up to 60 s if the map's epoch changed during it, because a new map may have another disk. Here no free was pending and no log awaited recovery, but 80 epochs passed in two minutes,
with a backfill delay of 2 s. With the test's timeout at 130 s instead of 30 s, such waits recurred on all three nodes until the simulation hit its own limit.

**Not fixed.** A prototype repeated the survey only if the set of online disks had changed. The 30 s timeout no longer fired, but calls still took 10 to 17 s to give `ENOSPC`, and the seed reached the simulation's limit of one hour.
So the epoch is not the only cause. The rest, and why the map keeps changing, were not traced. The prototype could also turn a wait for a new substitute into a false `ENOSPC`, and was discarded.
