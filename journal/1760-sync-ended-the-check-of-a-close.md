# A `sync` ended the redundancy check of a later `close`

**Symptom.** `storage_close_on_two_disks_of_one_node` found 5 of 16 closed files on one machine, in two whole CI runs and never alone (0 of 16).

**Cause.** A flush checks the blocks written since the previous flush (467). `sync` and `syncfs` flush every open file, and so cleared that set.
A machine was lost afterwards, and `close` found nothing to check. The kernel's periodic write-back of the sentinel (710) looks like a `sync`,
so with Linux's default `dirty_expire_centisecs`, a `close` protected only about its last 35 s of writes. A directory's `fsync` and
`wutong node restart` cleared the set too.

In CI, `stress-ng --dentry` calls `sync`, and the queue ran `test_outside_tools.py` beside that script both times. With an explicit `syncfs`, the script failed at once.

| Wrong guess | Why it was wrong |
| --- | --- |
| The cheaper check of 1422, or the shorter listing of 1484 | Exactly the files of the lost node's groups were missing, and the disks' usage had not risen, so no rewrite had started. |
| The script's search misses data in a journal of disk format 4 | Blocks of 1 MiB bypass the journal. |
| The periodic write-back caused these failures | The test machine expires dirty inodes after 600 s. A wait of 42 s passed. |

**Fix.** `FlushKind::kCollective` restores redundancy as before, and keeps the set. A restart passes the set to the next process.
Only a call on the file itself, or the node's stop, clears it. `test_stress_ng` runs alone, because its `sync` reaches every other test's mounts.

**Cost.** After a failure, the `close` of a file that was never fsynced rewrites all its affected blocks, instead of those since the last write-back.

**Tests.** `LostReplicaTest` with `kCloseAfterSyncAll` and `kCloseAfterRestart`; the script now calls `syncfs`.
