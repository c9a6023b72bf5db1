# Fixed delays stop batching at scale

**Problem.** 400 one-core machines published 8,600 files/s into one directory, 11,400/s once connected. The median
machine was 20% busy. The 16 stripe masters were 65 to 94% busy, of which Wutong was 11%: the rest was the kernel's
and the tunnel's packet handling and stolen time. So the cost is calls per publish at a master, not bytes or CPU in the lock
service.

A writer reaches one master 16 times less often than it publishes, here twice a second. A lock release waited 30 ms for a
call to share, and home writes were batched over 200 ms, so each went alone. Every writer also sends its
directory-time block to the same two replicas in each batch: 2,000 calls/s at 400 nodes.

**Options.** Counters from 400 processes on one machine; the lock calls exclude one read-back lookup per file.

| | Lock calls per publish at a master | Write calls per publish at a stripe replica | Write calls at a directory-time replica, in 5 s |
| --- | --- | --- | --- |
| Release after 30 ms, home after 200 ms | 2.0 | 0.85 | 8,500 |
| Release after 1 ms, home after 2.5 ms, per node | 1.4 | 0.51 | 2,070 |

The first column is the release delay's own gain, and the others the write-back delay's. On one machine the rate did not
change beyond the noise of other load (12,200/s before; 10,500/s and 5,000/s after), since no single node limits it there.

**Choice.** Both delays grow with the node count, and are unchanged up to 30 and 80 nodes. The price: a lookup of a name
that was created within that time asks its creator, one more round trip, and a recovery replays up to 1.5 s of
log at 600 nodes instead of 0.2 s.

**Not done.** The directory's own master receives about 10 calls per node in such a run, whatever the file count.
A call that is pending at a heartbeat starts a probe, which opens a second connection to that peer; after a restart
of 600 nodes, each has 4 connections per peer, and nothing closes idle ones.
