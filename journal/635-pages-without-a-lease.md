# Mappings returned old pages on a node without a lease

**Found by** an independent test of the known limits. After a node was killed or paused and a peer rewrote a file, a mapping and `sendfile` kept
returning the old contents. An orderly stop had the same effect.

**Cause.** The kernel uses cached pages for both without a request, and the watchdog invalidated only attributes.

**Fix.** The node shares its readable open files and its lease deadline with the watchdog. From that deadline on, and after the node's exit, the
watchdog drops their pages. A stopping node does so itself.

**Cost.** Without a lease, every access to a mapping waits. After a crash or stop it gives `SIGBUS`, also in a program that runs from the mount.
The report of a crash waits for the drop, for about 0.2 s per cached GiB.

**What remains.** On a paused node, `invalidate_inode_pages2_range` stops at a file's first page that is dirty or being filled, so its later pages stay.
An aborted connection takes no notification. That includes the files that a stopping node has not reached within 0.2 s.

**Tests.** `tests/reproductions/mappings/known_k13_stale_pages_after_crash.py` and `test_sendfile_returns_no_old_page_without_lease`.
