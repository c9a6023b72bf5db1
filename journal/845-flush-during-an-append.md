# Another process's `close` let a crash leave a prefix of an append

**Found by** an independent test of 663.

**Symptom.** One process closed the file or called `syncfs` during another's append of 128 MiB. After a crash, the file had 32 to 39 MiB of it.

**Cause.** Every flush raised the size to the end of the buffered data.

**Fix.** No flush does that for a running append. A requested one first waits for the end of the call, which may have returned early and must then be durable. An internal one, for buffer room or space, only stages the data.

**Cost.** Such a `close`, unlock or `syncfs` takes as long as the rest of the append.

**What remains.** The wait ends after 10 s without a write, so that no lost proof of a call's end can block a `close` forever. A synchronous append is never staged, because a fault in its buffer can make any request the last.

**Tests.** `CrashDuringAnotherCallersFlushLeavesNoneOfIt`, `FlushCommitsItButNoneOfTheNextAppend` and `tests/reproductions/writes/appends_other_close_leaves_partial_append.py`. `CrashLeavesNoneOfItIfItIsSynchronous` is an expected failure.
