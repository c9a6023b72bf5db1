# A synchronous append deadlocked with a peer's rename

**Found by** a review of the client's code.

**Symptom.** After an ordinary append to a new file and the loss of a replica of its directory, an append with `RWF_DSYNC` and a peer's rename
of the file both stalled for good.

**Cause.** The node kept the file's lock for the first append, whose end it had not seen. The second waited for the directory's lock, to log the name
again. The peer had that lock, and waited for the file's.

**Fix.** Only the first request of a synchronous call can find an unflushed name, so it ends the earlier call's hold first.

**Cost.** None.

**Test.** `DurabilityPointTest.SynchronousAppendRestoresItsNameBesideAPeersRename`.
