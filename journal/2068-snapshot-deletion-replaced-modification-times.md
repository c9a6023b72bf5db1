# A snapshot's deletion replaced modification times with change times

**Found by** independent, model-run testing, without a fault. After `rsync -a`, `snapshot delete` gave 3 to 12 of 32 large directories their `st_ctime` as `st_mtime`. Nodes disagreed, and half of the wrong times were stored.

**Cause.** The cleaner's write of a bucket raises the cached directory's version without writing its inode. The next load of the times took that for a change of an entry, and set both times to the later one.
The tests of [entry 1977](1977-snapshot-deletion-changed-directory-times.md) had only directories whose two times were equal.

**Fix.** The load considers this node's own change only if some change is stored. Otherwise the cached times are current. It costs nothing.

**Test.** `SnapshotCleanerTest.KeepsModificationTimeThatPrecedesChangeTime`, with `utimensat` and with `chmod`.

**A second cause,** which that test found in six of eight directories after a `chmod`. The master can see a holder of IX that has changed nothing since, such as the cleaner. It then settled the directory at its `st_ctime`,
because a settled time stands for both. If no change is stored and nobody has estimated the time, it now removes its block instead. A `stat` while that IX is held still makes the time the present, as beside any writer.

**Wrong guess.** We first took that failure only for the estimate of a directory that was changed within the last 0.1 s. The test has to wait that long, but still failed.
