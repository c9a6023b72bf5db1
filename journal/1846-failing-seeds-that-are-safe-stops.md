# Four fresh seeds that end in a safe stop

Each failed with "calls do not complete after the faults". None reported a lost write or a wrong answer.

| Seed | Trace | Class |
| --- | --- | --- |
| 206100148 | One replica of a log is killed. 23 ms later its node writes a checkpoint, which reaches only its own disk. That copy is damaged, and the node is killed. | [Entry 707](707-corrupt-unacknowledged-write.md), with a checkpoint in place of a record |
| 407201283 | The same, but the first replica's new process has already started, and has not joined yet. | The same |
| 296100092 | etcd is rolled back repeatedly. The only node that has saved the lost epochs starts last, and the others stop with `MAP_DIVERGED`. | [Entry 983](983-two-rollbacks-of-etcd.md) |
| 407202604 | The same after one rollback, which loses two epochs 0.3 s after their commit | The same |

**Why not use the other checkpoint slot.** The disks equal those after an acknowledged checkpoint and a rollback of the intact replica. That checkpoint can have named a new record group.
The older one does not, so a recovery from it would silently omit acknowledged records.

**The checker.** Its one exempt stall now covers a checkpoint, under the same four conditions. The first seed then passes every check after `accept-loss --log`, and is a test. This widens the exemption.

The second seed still fails, because the checker requires that both replicas' processes started after the write. With a temporary patch that also accepted this earlier start, it passed every check after `accept-loss --log`.
The right condition is that the incarnations to which the write was addressed have crashed; the checker does not record those yet.

The last two need an operator to [select a history](../docs/runbooks.md#two-histories), which the campaign does not do, so their data was not read back.
