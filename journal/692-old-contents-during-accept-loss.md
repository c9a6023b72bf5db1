# Files had old contents while `accept-loss` ran

**Found by** the review of [the fix that moves such files](600-survivors-of-a-lost-group.md).

**Symptom.** Between the reset of a lost group and the move to `/lost+found`, or after an interruption there, a program read an outdated file at its usual path.

**Cause.** Only the command recognized the files that come from an incomplete replica.

**Fix.** `open` and `read` apply the same test, and fail with `EIO` until the file has been moved. The node's log names the path and the command.
Release 0.2.0 left such files in place, so the map marks the losses to which the rule applies.

**Cost.** One extension of `GroupRecord`. After an interruption, those files are unreadable until the command has been repeated.

**Test.** `RollbackTest.FileFromAStaleReplicaMovesToLostAndFoundOnce`.
