# Fewer calls at the masters of one directory

**Problem.** 400 one-core machines published 11,400 files/s into one new directory. The 16 masters were bound by packets.

**The limit.** `wutong bench tcp-limit` on 100 machines: 4 saturated servers answer 13,000 round trips/s, 3,300 each.
With UDP for the name's round trip they answered 13,500, so a datagram transport was not built. 16 servers gave 17,600/s in a
run of fixed size, and 64 gave 36,300/s in 4 s.

**Changes.** 100 machines, 32,000 files, a new cluster for each of three alternating runs:

| | Files/s | p99, ms | Packets at a typical master |
| --- | --- | --- | --- |
| Before | 9,357, 8,436, 8,908 | 126, 134, 140 | 14,400 |
| Shared connections (121), longer delays, parallel connects; 16 stripes | 10,869, 7,792, 12,721 | 93, 143, 87 | 10,200 |
| The same with 32 stripes | 12,717, 8,713, 13,172 | 113, 207, 85 | 8,200 |
| The same with 64 stripes | 12,053, 11,607, 13,125 | 80, 87, 113 | |

The three changes of the second row were not measured separately. The delays are: a home write to a group without a local
replica waits up to 10 ms per node, at most 4 s, and a lock release 4 ms per node. Their price is a longer log to replay, more
that a lost log can take with it, and a slower `wutong info` of a large file.

**Choice.** A directory that a second writer stripes gets 32 stripes from 64 nodes and 64 from 128; one that merely overflows keeps 16.
This replaces the choice of 073. The number of waiting writers would be a better input, but it is 1 when the decision is made.
The price shows with 10 writers per directory: the first 5 s at 600 machines run at 59% of the rate of the last 5 s.

**Result.** 18,900 files/s at 400 machines from cold, and 24,300 with open connections, against 27,200 for plain TCP. The best
second went from 21,200 (over 0.5 s) to between 42,000 and 62,000.

**Wrong guess.** The masters were taken for the whole limit. Once they had capacity, the slowest few machines decided the run:
each has the same 320 files, and the kernel serializes their round trips.

**Not built.** Predicting the next frame's name would hide that round trip, but only for numbered names. Forwarding home writes
through the primary would save about a quarter of the calls when every node writes everywhere, at the cost of a second write protocol.
Machines with two cores were not measured.
