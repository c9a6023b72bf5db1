# Three seeds that show known issues

[Entry 2072](2072-proof-of-the-release.md) matched these to known issues by their messages. Their traces confirm that.

| Seed | Trace |
| --- | --- |
| 630,500,024 | A group has three replicas. Two of their nodes are granted a stop. After the second grant, and before that node has left, the third node's disk goes out of service, because its bandwidth is limited. Six groups are unavailable until the nodes return. |
| 230,500,324 | A disk is removed while its node is off, and the other replica then loses an index page. The returning disk has one row of that page, of version 0x100000108. The page had later ones, such as a block of version 0x100000110, and no other disk lists any. So the digest rightly refuses the reconstruction. |
| 430,500,173 | etcd is emptied just after epoch 99, which fences a node. The restored map still has that node's incarnation. The node with epoch 99 starts 37 s after the restore, behind a partition. Every mount then waits with `MAP_DIVERGED`, as in [entry 983](983-two-rollbacks-of-etcd.md). |
