# Telling a hung index from a slow one

## Problem

A hung data disk stopped a node's lease renewals after 1.25 s. For the index, only checkpoint steps
were timed, with a limit of 30 s. Reads were not timed at all, so a node that only served reads
could block its lock clients without limit.

## Options

| Option | Outcome |
| --- | --- |
| Give index calls the disk's timeouts | Not built. A step may wait for a compaction, or for an fsync on a system disk that renders also write to. That node is healthy. |
| Probe with a small write | Not built. It would also detect a frozen file system, but a write updates the inode, and so can wait for the journal of a file system that is only busy. |
| When a call is 0.25 s late, read `CURRENT` with `O_DIRECT`, and give that read the disk's timeouts | Chosen. It needs only the device. |

The probe shares the thread pool with the calls. Timing it from its submission marks a node with a
long queue of reads as stalled (`KeepsNodeWhoseProbeWaitsInLongQueue`: 200 reads of 100 ms). So its
5 s count from the last completion of a call that started before it.

## Result

| Case | Before | Now |
| --- | --- | --- |
| Simulated: every call hangs, and a read waits | Not noticed | Fenced within 5.5 s |
| Simulated: a flush hangs, and the page cache still serves reads | Noticed after 30 s | Fenced within 9 s |
| Simulated: a read hangs, and the device works | Not noticed | Noticed after 30 s |
| Simulated: a flush takes 25 s, and a probe 1 s | Keeps its lease | Keeps its lease |
| Real: the index is on a loop device whose backing file system is frozen; 20 files/s; one run | Not run | Fenced 7.8 s after the freeze, which includes the wait for the next checkpoint |

An idle node sets no timer. A busy one checks its oldest call every 0.25 s.
