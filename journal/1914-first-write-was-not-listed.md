# `wutong interrupted` omitted a file whose first write was lost

**Found by** independent, model-run testing: `t=$(mktemp) && render >> $t && mv $t frame` published an empty frame after a crash, and the list was empty.

**Cause.** A file got its write mark with its first commit, up to 2 s after the write.

**Fix.** The record that the first write waits for (entry 1910) has the write mark too. `--clear` keeps the files with lost writes, so that no refused `rename` lacks an entry.

**Tests.** `LostWriteTest.PeersKnowOfTheFirstWriteOfANodeThatNeverReturns` and `ReleaseEndsTheLossAndClearingTheListDoesNot`.

**Cost.** `--clear` reads each listed inode twice.
