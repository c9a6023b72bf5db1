# An extending `truncate` waited for 1 s

**Found by** independent, model-run testing, as a regression of [entry 1951](1951-close-waits-for-the-readers-kernels.md).

**Cause.** A node with a reader keeps the file's lock until its truncation has returned, because its kernel discards every other size meanwhile. The call returns only after the peers have raised their sizes, for which they need that lock. Only a timeout ended the cycle.

**Fix.** The kernel needs only that no peer *changes* the file. Before it calls the peers, the node limits the deferral of its release to S.

**Rejected.** Ending the deferral would bring back the failed page fills of two truncations. Limiting every truncation's deferral from its start would let a peer see an `ftruncate` before the local mappings do.

**Result.** With a reader on each of two nodes, 1,300 calls in 3 s instead of 3, in one run each on a loaded machine. No `sendfile` on the peer was short.

**What remains.** If a third call asks to change the file meanwhile, the peer's read queues behind it, and the timeout of 1 s still applies.

**Tests.** `ReaderRefreshTest.ExtensionByPathNeedsNoEndOfItsDeferral`, `LockServiceTest.DeferralThatIsLimitedToReadingDelaysOnlyWriters`.
