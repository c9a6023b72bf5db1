# The preview of a loss

**Problem.** `accept-loss --dry-run` listed more files than the real run deleted. On five nodes:

| Case | Listed paths | Deleted |
| --- | --- | --- |
| Two disks lost together, three runs | 33, 5, 26 | The same files; the one further path is a directory |
| Two nodes crash, and one returns | 25 | 0 |
| Two disks lost several seconds apart | 26 | 23; two listed files survived |

**Cause.** An unverified group, whose only copy survived a crash, counted as lost, though the real run keeps that copy. After a power loss from which two
nodes do not return, most of their groups are of that kind. Also, a file that had lost both its entry and its data was freed without a `deleted` line.

**Choice.** Leaving those groups out would hide the files whose entries they hold. The preview therefore scans the surviving copy, directly from its store.

**Not built.** The remains of a lost group, and an unverified group whose writes are spread over several live nodes, still count as absent. An exact preview would have to
repeat the merge and the log replay. A file that survives from an old copy may also have old contents, so it belongs in the list.
