# A rename that waits for peers left its old entries valid

**Found by** independent, model-run testing, whose checker compared the calls of several nodes.

**How it showed.** No fault was needed. While the `rename` of a directory [waited for a peer](1420-refresh-of-peers.md), other nodes already showed its result, and the renaming node did not:

- After `RENAME_EXCHANGE` of a symbolic link and a directory, it showed the link in 134 of 150 exchanges.
- It showed the former parent's earlier link count and time in 120 and 134 of 150 renames.

**Cause.** Before the wait, the node ended only the names that its cache of directory names had, and copied each entry to its future name.
A file's entry stayed valid under its old name, and a parent without a cached entry kept its attributes. The other wait of a `rename`, for the early release on a slow node, had its own code, which was right.

**Fix.** Both waits now use that code: it expires both names and invalidates both parents, in every alias. Both cases show in 0 of 150 rounds.

**Tests.** `PendingMoveTest.ExchangedFileLosesItsCachedName` and `FormerParentLosesItsCachedAttributes`. The first version of the former failed with and without the fix,
because the kernel model had no `RENAME_EXCHANGE`. It now has.

**Cost.** Up to two invalidations and two expiries per rename that waits for a peer. A publish does not wait, and pays nothing.
