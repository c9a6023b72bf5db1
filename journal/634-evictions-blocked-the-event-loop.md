# The eviction of a large file blocked the event loop

**Found by** an independent test of names. Closing a removed file stalled its node for 0.2 s per cached GiB. While a process of low priority
freed a file's pages, the node stalled for 14 s and was fenced.

**Cause.** The reply to RELEASE drops the last reference to the inode, in the replying thread. Every notification waits in `ilookup5` for an inode
that is being evicted.

**Fix.** For a file of 4 MiB or more that may have pages, worker threads send that reply and, once the file is closed, its invalidations. Only replies
for that file wait for them; so does a peer, if the kernel has cached the file's ACL. The node takes such an inode as present until FORGET.

**Cost.** A thread switch for each of these, and 8 bytes per such inode. The event loop can still wait once for a thread that is preempted while it
evicts a smaller inode.

**Tests.** `names_close_of_unlinked_file_stalls_node.py` and `names_inode_eviction_fences_node.py` in `tests/reproductions`.
