# `shutil.move` published a partial file if the crash came during its `rename`

**Found by** an independent, model-run test of [entry 2200](2200-move-published-a-copy.md). Release 0.3.0 has it too. Beside four jobs that move a file before they close it, 2 of 8 crashes replaced good frames with empty ones.

**Cause.** The `rename` flushes its file, so it is where such a job spends its time. The watchdog fails it with `ECONNABORTED`, and Python then copies. Only a refusal by the node itself made the read-only `open` fail.

**Fix.** While a `rename` or `link` runs, its source is in the table of refused files that outlasts a crash. The next process forgets an entry whose file has lost nothing.
The first version missed directories, as a second test showed. The `open` of such a directory now refuses the files with lost writes below it.

**Rejected.** Refusing every file whose writer the crash has failed, if it has aborted any `rename`, needs no work before the crash. But a busy node nearly always has one in progress, and its jobs' logs would be unreadable there.

**Test.** `test_move_whose_rename_a_crash_aborts_does_not_publish_copy*`.

**Cost.** One insertion and removal in a table in memory for each `rename` and `link`; not timed.

**Still open.** A crash between the read of the request and its handler, or while the handler looks up a source whose entry has expired; and a request that the watchdog fails to unblock a worker thread.
An independent, model-run review read two more: a directory whose entry has expired is not recorded, and its refusal ends even if the index has timed out.
An intact file stays in the table until its next read-only `open`, which fails if the file has lost writes since.

## Two more finds of that test, not yet attempted

- A directory's `rename` checks only the ancestors of each file's newest link, because the inode names no other. The index could add the ancestors of the writer's path, if the mark stored its directory. `test_directory_of_older_link_of_partial_file_is_not_published` is expected to fail.
- The report of an exit is not relayed, and a standby keeps it to itself. With a broken link to the active controller, dropped mapped stores therefore leave no loss. A standby could forward it, which would also restore the immediate failover.
