# A large batch of small blocks aborted its sender

**Found by.** A review of the project's history: two tests had been given larger journals.

**Symptom.** The log aborted its node when a replica refused a batch of home writes.

**Cause.** A batch has up to 4 MiB, blocks of up to 512 B are always journaled, and a journal record of the smallest disk holds 2 MiB.

**Fix.** The replica splits such a batch.

**Cost.** None.

**Tests.** `HomeWriteTest.BatchOfSmallBlocksMayExceedAJournalRecord`. `WriteMarksTest.ListsThousandsOfLongPathsInPages` has the default journal again.
