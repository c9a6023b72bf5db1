# An NFS client's SQLite journal undid a peer's commits

**Found by** independent, model-run testing, in 12 of 12 databases; 0.3.0 lost none. A client had SQLite's exclusive lock while its gateway's node was paused or crashed, and a peer then committed.

**Cause.** Since a gateway is no former holder, only the locked file is refused. So the client still wrote its old pages to the journal. Its write to the database failed, so did its rollback,
and the next user found a hot journal and restored those pages.

| Option | Verdict |
| --- | --- |
| Refuse all changes of the gateway, as 0.3.0 does | One client's lost lock would again fail every client. |
| Look the database up beside each journal | The admission runs while the change has its inode locked, and may take no other lock. |
| **Compare the cached names** | Chosen. If the locked file's name is not cached, every journal is refused. |

**Cost.** None without a lost lock of a gateway. With one, each change builds its path, and a database of the same name in another directory is refused too.

**What failed.** The first version knew only a lock on the database. In WAL mode the exclusive lock is on `NAME-shm`, so the tester's COMMIT still succeeded without its row, in 4 of 4 runs.
A client could also still `rename` a new version onto the locked file. The same comparison now refuses that.

**Still open.** An NFS client whose lock guards any other file can change that file after the loss. 0.3.0 refused that.

**Test.** `test_gateway_cannot_change_journal_of_database_whose_lock_it_has_lost` fails without it. The tester's script with Linux's NFS 3 and 4 clients now keeps all 12 databases, after a pause and after a crash.
