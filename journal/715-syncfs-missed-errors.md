# `syncfs` succeeded after its node had exited, or had dropped a store

**Found by.** An independent test of the [fix for `syncfs`](710-syncfs.md).

**Symptom.** `sync -f` returned 0 when its node was killed or stopped during the call. It also did after a mapped store of a since closed file was refused.

**Cause.** The kernel ignores the error of an inode's write. `syncfs` reports only a failed write-back of a page, which the node caused only for files that were still open.

**Fix.** While the sentinel is open, the node leaves one write-back of a hidden page unanswered, and renews it every second. The end of the connection fails it.
The node fails it at each drop. The watchdog waits up to 20 ms for the node's exit before it fails unread requests.

`munmap` and `exit` wait for a mapped file's write-back, so no mapping may remain. A direct read pins the page, and dirties it after the `munmap`.

**Not fixed.** The kernel fails a killed node's requests in no fixed order, so a caller could wake before the error is set. That did not happen in 180 kills during a stalled call.
With `syncfs` loops, 1 of 100 kills gave a false success before the watchdog's delay, and none of 120 after it.

**Test.** `pages_syncfs_succeeds_when_node_exits.py` and `pages_syncfs_succeeds_after_dropped_stores.py`.

**Cost.** About ten requests a second while a file is open for writing. The failover after such a node is killed can take 20 ms longer.
