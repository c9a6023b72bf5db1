# An exchange without effect, and a false `EACCES`

**Found by** the tree campaign on an overloaded machine.

**Symptom.** An exchange succeeded and changed nothing. A `rename` gave `EACCES` where only `ENOENT` was possible.

**Cause.** The kernel looks a name up twice if its entry was wrong. In the retry of an exchange, the node forgot the source between those two lookups
of the target, so that both names could give one inode. Separately, the kernel checks write permission on a source directory after its lookups,
when a peer may have moved it and changed its mode.

**Fix.** The node keeps the source, also across a pause of its own. It answers that permission check with `ESTALE` if the directory may have moved.
A call that has used its retry, or whose caller is uid 0 without capabilities, can still be refused.

**Cost.** A read of `/proc` for some attribute requests of renamed directories that the caller may not be allowed to write.

**Tests.** `NameRetryTest.RepeatedTargetOfExchangeIsNotItsSource` and `NameRetryTest.RenameChecksNoModeFromAfterMoveOfItsSource`.
