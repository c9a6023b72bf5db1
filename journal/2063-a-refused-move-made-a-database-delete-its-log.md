# After a refused `mv`, a database deleted its durable log

**Found by** independent, model-run testing. After a crash, `mv db db.old` gave `EIO`, because RocksDB's log had lost writes. That node then [refused to open the log](2200-move-published-a-copy.md),
and the next start with `paranoid_checks=false` deleted it with 1,000 durable keys. No release has it.

**Cause.** The refusal is meant for a program that copies what it could not move. It applied to every process, until the file's release.

| Option | Verdict |
| --- | --- |
| End it after 4 s, as for a gateway | On paper: `shutil.move` can take longer to reach a file of a large directory. |
| Refuse only the thread whose call failed | On paper: `mv tmp frame \|\| cp tmp frame` would publish the file. |
| **That thread until the release, and all others for 4 s** | Chosen |

**Test.** `test_refused_move_keeps_log_unreadable_only_for_its_thread`.

**What remains.** A start within those 4 s, or after the node's next crash, restart or fence, which forget the thread. Another process that copies the file later now publishes it, as on any other node.

The rule was later removed: a file with data always stays readable.
