# Streams of one mount, and the next frame

**Problem.** After [entry 1442](1442-bulk-pool-and-readahead.md), one stream gained nothing, and a small publish beside eight took 30 times as long as alone.

## The heap

In a profile of the writer, 27% of the time zeroed huge pages below `sysmalloc`, under glibc's one lock. The write buffers swing by more than the trim threshold of 64 MiB.
With a quarter of the budget, eight streams went from 335 to 780 MiB/s, in single runs on four loaded cores. The writer's peak memory was 234 MiB.

## Variants

`wutong bench suite MOUNTS large-files --max-mib 1024` on 6 nodes with disks on tmpfs, on 32 otherwise idle AMD EPYC vCPUs. These are medians of three alternating runs, in MiB/s.
The load generates or compares every byte. The release's first run read under 350 MiB/s, and one run of A played 496.

| | Write 1 | Read 1 | Write 8 | Read 8 | Play 32 MiB frames | Publish beside 8, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0870ca8 | 762 | 1,146 | 908 | 1,257 | 1,043 | 59 |
| A: the heap, and the next frame | 858 | 1,125 | 1,284 | 1,904 | 1,143 | 41 |
| B: A, with 2 instead of 16 MiB at a disk, and READ replies under 512 KiB on the loop | 825 | 1,631 | 1,134 | 1,654 | 1,455 | 17 |
| C: A, with uploads of 16 instead of 8 MiB, and 4 MiB of readahead | 960 | 1,735 | 1,255 | 2,098 | 1,498 | 39 |
| D: C, with a new group every 2 MiB, and 384 KiB of readahead | 1,079 | 1,463 | 1,326 | 2,055 | 1,301 | 31 |

Each variant changes the write path and the read path independently. A publish alone took 1.0 to 1.1 ms.

| Change | Verdict |
| --- | --- |
| Small READ replies on the loop | Kept for a sole reader, since eight lose 13%. With 256 KiB of readahead, the transfer to a bulk thread was on the reader's critical path. That combination was not measured again. |
| More readahead | Rejected: scattered faults would fetch most of a file again. 384 KiB is at the limit of a tenth. |
| 2 MiB at a disk | Rejected. It costs 12% of the bandwidth, and still leaves 17 times. Also, the detection of a slow disk needs the backlog at the device: a limit in the store failed `BacklogAtOneMebibytePerSecondIsNoProgress`. |
| Larger uploads | Not taken: 12% for twice the memory of each stream. An upload waits for the previous one, so overlapping them is the real fix. |
| A new group every 2 MiB | Rejected: 12% more, but a large file would depend on many more disks. |

So one stream is bound by one disk file and the wait between uploads. A publish beside streams waits at each of its requests behind the streams' writes in `/dev/fuse`, and at each of its
two records behind their data at the disk. Only the second part was measured.

## The next frame

A player often lists nothing, so the order of a listing cannot predict it. The node takes the number in the name instead. It prefetches only after two consecutive frames were read to their ends,
because the lock of the next one makes its writer commit. Playback now runs at the rate of one stream, against 91% of it in the release.

A first version skipped every frame after a listing, because the prefetch of small files had marked the large ones as opened.

## Small writes

`small-writes` ran at 7.3 files/s (6.9 to 7.8), the release at 7.5 (6.8 to 8.5) and MooseFS at 7.0 (6.9 to 7.2), on 16 mounts of that machine. So there is no regression beyond the noise.
Both suspects were wrong: its writes are no appends and read no `/proc`, and 44 files sent 44 FLUSH and 90,112 WRITE requests. The loop's profile is flat, and it rarely sleeps.
Each call is one round trip through `/dev/fuse`, as on MooseFS. Only passthrough or the kernel's write-back cache avoids that, and each hides writes from the node.
