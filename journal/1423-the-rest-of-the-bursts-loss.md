# The rest of the burst's loss

**Problem.** With [settling fixed](1320-the-master-keeps-directory-times.md), 400 nodes of one machine published about 9,900 files/s into one directory. The target is 1.2 times the rate of 0.1.0. **It is missed.**

## Where the CPU time goes

100 nodes on four cores of a loaded machine, with disks on tmpfs; 16,000 files, each then read by the next node. One run each, before real-time priority existed.
The machine is saturated, so the rate follows the CPU time: 2,839 against 1,258 files/s.

| Sampled µs per file | 0.1.0 | Later | Share of the increase | Counts per file |
| --- | --- | --- | --- | --- |
| FUSE requests, the notifier and the watchdog | 163 | 415 | 44% | GETATTR 3.8 to 6.9, FLUSH 1 to 2, invalidations 0 to 2.2 |
| Other threads and stacks without frames, mostly libcrypto | 93 | 167 | 13% | Connections 0.31 to 0.39; 0.1 are for probes |
| Waiting for events | 118 | 185 | 12% | Sleeps 27 to 36; flushes 2.6 to 7.2 |
| Readers that scan the whole directory | 0 | 44 | 8% | Scans 0.007 to 0.2 |
| All else | 445 | 582 | 24% | Block writes 2.8 to 3.9; lock calls 4.1 to 4.7 |

Saturation feeds itself, because batches are cut by time. A create whose `close` is 50 ms late costs a second log record (1.1 to 1.5 per file), and write-backs get smaller (0.25 to 0.46 per file).

The scans came from readers that now get S after a settling, and loaded every stripe after eight misses. A directory that many nodes have written now needs eight misses per stripe, which gave 0.02 scans per file.

**Wrong guess.** Pollers of an inline parent were the first suspect. The benchmark's parent is striped before the burst starts, so [that fix](1421-round-trips-of-a-publish.md) gains nothing here.

## Real-time priority among many nodes of one machine

400 nodes on a quiet machine of 32 cores, 128,000 files, in three alternating runs:

| | Files/s | Longest publish, s |
| --- | --- | --- |
| 0.1.0 | 15,238; 17,256; 17,896 | 0.6; 0.5; 0.5 |
| With real-time priority | 3,136; 3,848; 3,778 | 6.8; 5.1; 5.5 |

In one run of `bench/many_nodes.py faults --nodes 400` with that build, health took 92 s to return after the pause, and the run was ended after 210 s.

That build also had other changes, so the cause is not established. On the four cores, the rates with and without the priority were 853 and 1,228. With a later governor, they were 884 and 786, and 1,134 and 1,087.
The first pair was taken for proof too early: unrelated mounts of that machine made the watchdogs reread the mount table, which took up to 14% of the CPU time.
`wutong local up` turns the priority off for many nodes, as it was when 9,900 were measured. A farm has one node per machine, and keeps it.

**Not tried.** Each bucket goes home in two writes that few other blocks share, which are over half of all block writes. A master could write its staged buckets home for all writers.

**The threefold loss has gone.** On the quiet machine, 03b85fe published 7,351, 9,372 and 10,127 files/s, with longest publishes of 1.6 to 2.1 s; the host delayed the first two runs.
The changes since 3cebb52 include the bound on the watchdog's rereading of the mount table, and large local clusters without real-time priority. Their shares were not measured.
