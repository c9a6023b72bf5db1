# A busy node's lock calls carry its home writes and releases

**Problem.** Of the 13.0 calls of a publish by rename, eight have a waiting caller or reader: two locks, three records, the release for the reader, and the reader's two. Nearly all others had no waiter, yet each went alone:
the temporary name's release (0.8), the home writes of two buckets and the directory's time (2.2), and writes to second replicas (1.9). On a large cluster, a node calls one master only every few seconds.

## Options

| Option | Verdict |
| --- | --- |
| Drop an unsent image together with its tombstone | Rejected by reading. `ReplayReadablePrefix` writes home the records before a damaged one. If the create is in that prefix and the rename is not, only the staged or stored tombstone keeps the temporary name from returning, in a bucket whose lock is free. The tombstone could be dropped after its checkpoint, but it now costs no call. |
| Hash a temporary name into the bucket of its final name | Rejected by reading; a prototype had saved 3.5 of 15 calls. A list of suffixes would be part of the format forever. Only `.part` and `.tmp` are safe: with numbered or random suffixes, `out.tmp.1` to `out.tmp.2000` overflow one bucket. |
| Hash it only into the same stripe | Rejected by reading. No bucket overflows, but a template with a constant stem would send every node's temporary names to one master. `mkstemp` gains nothing from either hash. |
| Only the release carries the home write | It misses the directory's time, and the temporary name's release stays a call. |
| **Any lock call carries them** | Chosen. It depends on no name and changes no stored format. |
| Acknowledge through a cluster-wide horizon in the heartbeats | On paper: no call even at low rates, but durability would rest on an inference, and one slow master would delay all. |

A block stays in its log until a `RelayResultMessage` names its version, so every failure falls back to the earlier path. The schedule can only delay a write.

## Counts

All are simulated, for `NAME.part`. 200 nodes at 20 publishes a second call each master as often as 400 do at 40; that run has files of 4 KiB, and counts for 4 s after 5 or 9 s.

| Remote calls per publish | Without | With | With hints too |
| --- | --- | --- | --- |
| 64 nodes, 20 a second | 13.03 | 8.92; 8.73 with the node's own inodes written once a second | 7.72 |
| 200 nodes, 20 a second | 12.33 | 8.78 | 7.87 |
| The same with 256 stripes instead of 64 | | 9.03 | |
| 64 nodes, 2 a second, in 32 directories | 22.62 | 20.18 | |
| 64 nodes, 1 a second | 22.25 | 22.01 | |

More stripes cost calls, because a primary's batch goes to more second replicas. Whether their better balance outweighs that needs many machines, and was not measured.

## Costs

- A bucket stays in its log for up to about 15 s instead of 4 s, although it is usually home after 1 s. The horizon lags accordingly. A recovery has more blocks to write: by estimate, 400 instead of 240 at 40 publishes a second.
- A node that gives up IX stages the blocks whose results it has not received. That was 2.0 to 2.4 calls at one or two publishes a second, and 0.7 on 130 real machines.
  A busy node therefore keeps an idle IX for 6 s more. With hints, 32 Zipf-distributed directories and 13 publishes a second on 64 nodes, staging fell from 0.34 to 0.02 calls, and all calls from 9.68 to 9.02.
  At one publish a second, 1.06 of 19.12 calls still stage. Peers get S on such a directory that much later.
- A listing, or a peer's change of the temporary name, needs an answer from the writer for up to 6.5 s after the publish, instead of 2.1 s on 430 nodes.

## Tests

`PiggybackFaultTest` has a power loss and a fence of the writer, the master, the second replica, and the first two together, while blocks are at every step.
100 seeds of the campaign passed on 40 nodes. In a build that enabled the mode at any size, 600 small seeds passed with 13,042 relay messages, and 20 of 45 failed once the master acknowledged before it wrote.

`PrimariesWriteBucketsHome` later hung. It killed two adjacent nodes, which a changed placement had made the two replicas of one stripe. It now chooses nodes that share no group.

**Wrong guess.** The writes to second replicas were all taken for relayed batches. 0.2 per publish were the node's own inodes, which went home every 200 ms.
