# The burst on the final code

400 nodes on a quiet machine of 32 cores publish 128,000 files into one directory, with one client process per node. Three alternating runs.

| | Files/s | Longest publish, s | Directory revokes |
| --- | --- | --- | --- |
| 0.1.0 | 13,584; 16,400; 17,163 | 0.6; 0.5; 0.6 | 938; 1,514; 681 |
| 58d7b4e6 | 9,662; 10,238; 10,359 | 1.8; 2.0; 1.6 | 1,712; 1,305; 1,733 |

The ratio of the medians is 0.62, so **the target of 1.2 is missed**. The cores are saturated, and a whole run takes 1.8 times the CPU time.
On [separate machines](1761-burst-on-400-machines.md), the two were level within the noise.

One run of `bench/many_nodes.py faults --nodes 400` kept 1,208 publishes/s and verified all 95,093 files. It had four fences for its four faults, and its longest operation took 3.3 s.

## Each cause's share

100 nodes on four cores of a loaded machine; 16,000 files, each then read by the next node. Sampled µs per file in the node processes, in two runs each, whose rates were 2,455 and 2,396 against 1,107 and 1,408.
A third run of 0.1.0 failed, and its error was not kept. A sample belongs to its innermost frame, because the stacks of 0.1.0 could not be resolved.

| Where | 0.1.0 | Now | Share of the increase | Counts per file |
| --- | --- | --- | --- | --- |
| The program's own code | 1,051; 1,013 | 2,160; 1,700 | 43% | Log records 1.1 to 1.5; write-backs 0.27 to 1.3; calls 7.2 to 8.9; FLUSH 1 to 2.1 |
| libcrypto and libssl | 17; 16 | 488; 371 | 20% | 0.27 new connections, each now with a handshake; `local up` does not connect in advance |
| Other libraries | 645; 617 | 938; 743 | 10% | |
| The notifier's threads | 0; 0 | 237; 174 | 10% | Invalidations of attributes 0 to 2.3 |
| The kernel: waiting for events | 199; 193 | 363; 279 | 6% | Sleeps 28 to 37 |
| The kernel: TCP | 255; 221 | 350; 306 | 4% | Probes 0.04 to between 0.16 and 1.0 |
| The kernel: disks, FUSE and the rest | 354; 338 | 531; 443 | 7% | Flushes 2.7 to 3.7 |

The program's share was not divided further. [An earlier profile](1621-primaries-relay-home-writes.md) found no part of it above 17% of the total.
Without encryption and the notifier, a file would still take 1.6 times the CPU time of 0.1.0, instead of 1.8.
