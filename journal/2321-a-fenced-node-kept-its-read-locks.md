# A fenced node kept its read locks until its replay

**Found by** independent, model-run testing. A node listed a directory, and then crashed together with the other replica of its log. Every change in that directory stalled until one of them returned. So did `mkdir` in the root, on which every node has S.

**Cause.** `LockTable::RemoveDepartedClients` kept all rights of a fenced holder until its replay. A master that used a footprint already dropped the read locks, so a surviving master blocked more than a failed one.

**Fix.** A fenced holder keeps only the locks on which it has IX, X, NAME X or DELETE. It has no lease, so it uses no cache, and its replay writes only blocks that it changed under such a right.
`AddHolder` applies the same rule to stored locks, inherited tables and reports, which a master of 0.3.0 may have written.

**Cost.** None. After any fence, a writer of such a block no longer waits for the replay.

**Test.** `LockFaultTest.FencedHolderKeepsOnlyLocksWithChangeRights`. The script that showed the bug passes on real processes.
