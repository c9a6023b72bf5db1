# `syncfs` fails if its node is killed

**Problem.** [`syncfs` succeeded](843-syncfs-succeeds-as-node-is-killed.md) if the sentinel's SETATTR ended before the held write-back had failed.

That entry says that the watchdog cannot fail the write-back. It can, through the node's own descriptor instead of a clone. The node now writes the request's id to a memfd, once a second while a file is open for writing.
After the node's death, the watchdog fails that request before any other ends. A longer wait than the former 20 ms was no option, because the node's exit waits for the same SETATTR.

An orderly stop had the same race: it answered the SETATTR first. That was found by reading, and has no test.

**What remains.** If the watchdog is killed too, the kernel ends both requests in the order of a hash table.

**Test.** `test_syncfs_fails_if_killed_node_closes_its_connection_late`.
