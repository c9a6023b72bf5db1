# A new owner's `fchmod` of an open directory gave `EPERM` now and then

**Found by** repeated runs of the tests under load: `test_new_owner_can_change_open_directory` failed once. A loop of its steps then failed 81 times in 20,623.

**Cause.** After a peer's `chown`, the node [refreshes](1420-refresh-of-peers.md) a directory by walking its path. The node answers its own thread's GETATTR from its record, so only a LOOKUP brings the new owner.
The kernel sends none while it still has the entry, whose expiry runs on another thread and needs the parent's lock.

**Fix.** After the walk, the node compares the owner with its record, and refreshes the kernel's copy as it does for a file.

**Cost.** One more read of the attributes on each refreshed node, also after a move. It is local unless the directory's times need a query.

**Wrong guesses.** That the node's open lock had not reached the master yet, and that the kernel had discarded the reply. A trace showed the refresh running, and returning the old owner.

**Test.** `OwnerRefreshTest` holds the parent's lock, and fails without the fix.
