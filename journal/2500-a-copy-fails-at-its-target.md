# A copy of a partial file fails at its target

**Found by** independent, model-run testing. What [entry 2063](2063-a-refused-move-made-a-database-delete-its-log.md) left open lost durable data: within 4 s after a refused `mv`, or after the node's next restart, RocksDB could not open its log, and deleted it.
A shared log that only peers had written was unreadable on a crashed node for the same reason. No release has either.

**Cause.** Entries [2200](2200-move-published-a-copy.md) and [2360](2360-copy-of-a-new-file-with-lost-writes.md) stopped a copy by failing the `open` of its source. A recovery sends the same request, so each limit in time or by thread only moved the loss.

| Option | Verdict |
| --- | --- |
| Refuse only the thread whose `rename` has failed | On paper: a program that tries to move its database aside, and then opens it, still deletes the log. |
| Fail the `read` at the end of the data | On paper: `fread` discards the last partial block on an error, and the copy's target is truncated by then. |
| Refuse the `open`, and then the log's `unlink` | On paper: the database still skips the log, and answers without its keys. |
| Give the copy the mark | On paper: the good frame is overwritten, and no request links a `write` to a `read`. |
| Refuse each create of a process that has such a file open | On paper: a renderer with a read-only connection to a database that once lost a write could publish nothing. |
| Tell whether the source has been read from READ requests | On paper: cached pages and empty files cause none. |
| **Refuse the thread's next writable `open`, if its process has made no read call since it opened the source** | Chosen |

`cp`, `dd`, `shutil` and a shell's `< a > b` open both files before they read. A recovery, a viewer and SQLite read first. The kernel counts each process's read calls, so that is observed and needs no timeout.
If the rule takes another program for a copy, an `open` fails and nothing is destroyed. It needs no state from the failure, so it holds on every node and mount, which the earlier rules did not.

A read-only `open` now fails only for an empty file, which has nothing to lose. That still stops `mv` to another file system after most crashes. RocksDB does not start if it cannot open an empty log, so the files of a writer that had a lock are exempt.
An NFS server's threads serve unrelated clients, so it is refused only the target of its failed `rename`, for 4 s.

This removes the timer of new files, the refusal's times and threads, the record of each running `rename`, and the check in `opendir`.

**What failed.** The first version ended the rule at a FLUSH of the source. `dd` closes a duplicate of it, and published the file. Only a RELEASE ends it now.
It also counted only the opening thread's reads. An independent, model-run test had Node.js read a log from the page cache on another thread: 19 of 40 unrelated saves then failed. A read by any thread now ends the rule, so a program whose other threads read at that moment can copy.

**Tests.** `test_database_recovers_its_log_after_refused_move`, `test_log_that_only_peer_has_written_stays_readable`, `test_copy_fails_before_it_changes_its_target`, `test_open_of_partial_file_refuses_only_a_copy` and `test_nfs_server_cannot_copy_to_target_of_refused_rename`.

**Cost.** One read of `/proc` for each read-only `open` of a file with lost writes, and one for that thread's next writable `open`. Other requests test two empty containers; not timed.
Nobody can `cp` a crashed job's log within the mount, or run `grep x < log > out` there, until it is released.

**Still open** (`test_copy_that_opens_no_target_after_its_source_fails`). A copy of a file with data succeeds if its target is on another file system, is opened first, or is opened by another thread or after a read: `cat a > b`, `rsync`, an upload.
The earlier rules stopped those on the writer's node for a file whose first write was under 5 s old, and after a refused `rename`. Their requests on the source equal a recovery's, so that was the loss of data above.
That test also published the file through Node.js streams (8 of 8), through Samba after a failed `rename` (3 of 3), and across a restart between the two opens (7 of 38). The earlier rule had refused Samba's copy.
`cmake -E copy` and `install` fail, but have removed their target by then. Protecting a failed `rename`'s target from any process would stop the first two; it was not attempted.
