# Repair on real disks

## The orderly stop of a controller

A rolling restart stalled publishes for 0.1 to 0.5 s at each controller, and for 1.2 and 1.4 s in two
of three runs. The node was fenced first and resigned afterwards, and its etcd member was killed. Peers
need the controller right after a fence, to move their logs, so they waited for the failover. The 1 s
cases match the timeout of an etcd write during an election, but no log of one was kept.

The node now transfers etcd's leadership, then releases its term, and only then leaves. The two were
not measured separately. [Entry 1845](1845-earlier-measurements-of-repair.md) has the result.

## The throttle

Simulated disks gave 1.04x to 1.15x at 22% to 27% of the idle rate. Real ones did not:

- With capped disks the rate holds (29% and 45%) and reads are not starved (589x without the throttle),
  but p99 was 0.8x and 2.7x. The baseline itself varied by 1.7x to 3.8x within a run, so 8 s of it cannot
  resolve 1.25x. Longer phases are needed before tuning anything.
- On a fast disk the rate was 10% to 18% of idle. The minimum is a share of time at a queue depth of one,
  and a 32 KiB request mostly waits for latency, not for the disk.
- A run on separate machines with uncapped disks was void: 2,000 reads/s overloaded the reader before
  the resync began.

### A prototype with sliced transfers, not merged

The baseline drifts more between phases than the effect to be measured. So a test build changed its
settings every second during one resync, with a pause as the baseline: 8 cores, one disk, 2,000 reads/s,
3,600 to 6,100 reads per row, 26% of the disk's time, an idle rate of 1,563 MB/s.

| Source | Target | Rate | p99 |
| --- | --- | --- | --- |
| Paused | | 0 | 1.90 ms |
| Reads 32 KiB, sends 1 MiB (the current minimum) | Writes and flushes 1 MiB | 218 MB/s | 2.74 ms |
| Reads and sends 32 KiB | Writes and flushes 1 MiB | 171 MB/s | 2.27 ms |
| Reads and sends 64 KiB | Writes 64 KiB, no flush | 314 MB/s | 2.03 ms |
| Reads and sends 128 KiB | Writes 128 KiB, no flush | 498 MB/s | 2.00 ms |

A second machine, with a baseline of 3.2 to 4.6 ms, confirmed the rates' order but not the latencies:
the last row gave 1.02x in one run and 2.3x in the next.

The prototype fetched large blocks in slices, limited the target's writes to the slice size, and let
requests shorter than 400 us grow to 128 KiB. In six whole runs, with a flush per block, it reached 14% to
25% of the idle rate (current code: 11% to 15%), but at 1.2x, 2.2x, 2.3x, 5.0x, 26x and 62x. On capped
disks, with one flush per listing page, it gave 2.0x at 33% (current code: 1.6x at 29%). It was not
merged, because it traded latency for rate.

The ratios above 10x come from one stall at the end of the resync, which the current code has too. The
deferred flush was suspected first, but the stall remained with a flush per block. Samples of the
device's counters every 100 ms showed it in seven of eight runs of the prototype: as the groups return
home, a read takes 171 to 454 ms, and for part of that time the disk serves almost no reads and no node's
main thread blocks in the kernel. The wait is therefore probably in the handover or in the client's
retry; it was not located. It must be removed before the throttle is tuned further, because a faster
resync makes the stall a larger share of the samples.

Not tried: a minimum in bytes per second, and throttled listings. The cause of the 1.6x on capped disks
was not measured. Such a cap permits bursts, so a share of time may exceed it until requests stall.

## A wrong guess about the short absence

Writing 1 GiB while a node was down made it copy 893 bytes, because new data avoids degraded groups. The
benchmark now also rewrites small files whose inodes are on the absent node.

## Range tombstones over many rows

A checkpoint removes every row under a range tombstone before it ends. This was left as it is, and not
measured. Files are freed block by block, and a log or an unclaimed range holds at most a memory budget
of blocks. The one large case is the removal of a directory while the tombstones of its entries are
still kept, which 16 stripes share.
