# `wutong interrupted` repeated a file, and listed a complete one

**Found by** independent, model-run testing.

**Repeated lines.** Records are written without a lock, so several can name one file: the recovery of a crashed node's log and that node's next process each write one, if a write has failed while the node was down. So does each killed writer of a log.
The command printed all of them. It now keeps each node's latest entry for a path, which counts as synced only if all of them do. Entries of different nodes stay, because each names a failure of its own.

**A complete file.** A restart leaves the marks of its open files in the log, in case the next program fails. The recovery lists them, and the next process withdraws that record about 0.1 s later.
A stop within that time left it for good. A stop now waits for the withdrawal, for up to 3 s. It reads the record to learn whether there is one, because the withdrawal polls for 100 s if the log had no marks.
The same holds for a stop just after a fence or a crash.

**Cost.** About 0.1 s for such a stop. If the earlier log cannot be recovered within 3 s, the file stays listed, as a file that may be incomplete.

**Tests.** `test_interrupted_entries.py`. Its second test failed in its first run without the fix.
