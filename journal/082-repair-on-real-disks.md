# Repair on real disks

## The orderly stop of a controller

A rolling restart stalled publishes for 0.1 to 0.5 s at each controller, and for 1.2 and 1.4 s in two
of three runs. The node was fenced first and resigned afterwards, and its etcd member was killed. Peers
need the controller right after a fence, to move their logs, so they waited for the failover. The 1 s
cases match the timeout of an etcd write during an election, but no log of one was kept.

The node now transfers etcd's leadership, then releases its term, and only then leaves. The two were
not measured separately. `docs/repair.md` has the result.

## The throttle

Simulated disks gave 1.04x to 1.15x at 22% to 27% of the idle rate. Real ones did not:

- With capped disks the rate holds (29% and 45%) and reads are not starved (589x without the throttle),
  but p99 was 0.8x and 2.7x. The baseline itself varied by 1.7x to 3.8x within a run, so 8 s of it cannot
  resolve 1.25x. Longer phases are needed before tuning anything.
- On a fast disk the rate was 10% to 18% of idle. The minimum is a share of time at a queue depth of one,
  and a 32 KiB request mostly waits for latency, not for the disk.
- A run on separate machines with uncapped disks was void: 2,000 reads/s overloaded the reader before
  the resync began.

Not tried: a minimum in bytes per second, from an occasional 1 MiB probe; and ignoring a window over
target when the requests were shorter than 15% of the baseline, since they cannot have caused it.

## A wrong guess about the short absence

Writing 1 GiB while a node was down made it copy 893 bytes, because new data avoids degraded groups. The
benchmark now also rewrites small files whose inodes are on the absent node.

## Range tombstones over many rows

A checkpoint removes every row under a range tombstone before it ends. This was left as it is, and not
measured. Files are freed block by block, and a log or an unclaimed range holds at most a memory budget
of blocks. The one large case is the removal of a directory while the tombstones of its entries are
still kept, which 16 stripes share.
