# A directory's file handle opened another directory after a crash

**Found by** an independent, model-run test through Ganesha: an NFS client's `rm *.exr` deleted another directory's frame.

**Cause.** The node id of an [alias](101-directory-aliases.md) was a count. A crash restored it from the highest live alias, and each new mount started at 1. A file handle holds only that id and generation 0.

**Fix.** The id is a 63-bit hash of the inode's number and the count. An id that returns therefore names the same inode, whatever state was lost. `CreateAlias` skips the ids of live aliases, so the count may start again.

**Rejected.** Mirroring the count covers a crash, but not a reboot. A generation in the reply would make the kernel discard the aliases that it got from the previous release, and the node opens its own inodes with generation 0.

**Regression.** I first dropped the count at a crash. An independent test then returned the node to release 0.3.0, which has no check for collisions, and `rm` deleted another directory's frame. A restored table now raises the count above its live aliases.

**Cost.** None. Such a handle still gives `ESTALE` after an eviction.

**Tests.** `NodeIdTableTest`.
