# `O_EXCL` had two winners

**Found by.** An independent check of client histories.

**Symptom.** Two nodes ran `git config` across a partition. Both succeeded, and one update was lost.

**Cause.** A create returned before it was durable. After the fence it was repeated if the name was absent, although a peer had held the name in
between.

**Fix.** A create with `O_EXCL` is durable on return, like `mkdir`.

**Cost.** One log flush per such create, and one for each attribute change that used to share its record, as in `tar` and `cp -a`.

**Tests.** `tests/reproductions/names/history_exclusive_create_has_two_winners.py`, `DurabilityPointTest.ExclusiveCreateHasOneWinnerAcrossAFence`.
