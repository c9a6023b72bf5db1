# A stripe's primary relays the home writes of buckets

**Problem.** In a burst, each node has about one bucket for each stripe in a batch. So a file cost 1.7 calls to write its bucket home, and each node opened connections to the second replicas of all stripes.
On 400 machines, packets and connections were the largest cost.

| Option | Verdict |
| --- | --- |
| Attach the request to the bucket's release, and the acknowledgement to a later lock response | On paper: a node calls one master every 1 to 3 s, so the acknowledgement would often come after the write-back delay, or need its own call. It saves about 0.2 calls more, and ties the log to the lock layer. |
| A longer write-back delay | On paper: it lengthens each recovery and each change of a master. |
| One call to the primary, which batches all logs | Chosen. |

A relayed block is durable in its log, so writing it after its author's fence equals the replay. The relay gives up after 1.5 s, and a replica refuses versions below the horizon as before.

Counts per file, with 100 nodes on four cores of a loaded machine; 16,000 files, each then read by the next node. One run each, with batches of 300 ms.

| | 0.1.0 | Before | With the relay |
| --- | --- | --- | --- |
| Block writes and relay calls | 2.75 | 3.91 | 2.35 + 0.95 |
| Foreground connections | 0.31 | 0.29 | 0.26 |
| Flushes | 2.7 | 3.8 | 3.8 |
| Probes | 0.03 | 0.25 | 0.64 |

**Wrong guesses.** Flushes did not fall: 3.1 of them are for log records, and deferred writes already shared those. The probes rose, because a call that waits 300 ms looked unanswered at a heartbeat.
A batch now lasts 50 ms, in which a stripe of a burst on 400 nodes gets about ten buckets.

## What else the profile has

Sampled µs per file in the same setting, of about 3,100 in the nodes: 520 for FUSE requests, about 450 in libcrypto, libssl and their allocations, 350 for waiting for events, 230 for sending,
170 in the notifier's reads of `/proc`, and 125 in the watchdog. No other part exceeds 8%. So no single change gives the factor of two that the target needs.

A file has 1.5 log records instead of 1.1, because the 50 ms timer fires before the next `close` on a saturated machine. A longer timer was rejected: it widens the window in which `wutong interrupted` lists a complete file.

## Queries of a settled time

One master of the 400 machines answered 13,286 queries, because each node sent eight after each settling before it asked for S. It now sends three, which is what S costs in calls.
The counts on the loaded machine, 0.14 to 0.25 per file before and 0.19 after, show no gain beyond their noise.

## The first publish in a new directory

It still takes 8 to 13 round trips, and nothing was built. By reading, striping a directory whose `mkdir` had competitors would leave 7 or 8: the lookup waits for the striping, and IX must still revoke S.
It would also stripe every ancestor of a `mkdir -p`, and gain nothing if one node makes the directory.

## On a quiet machine

400 nodes on 32 cores, 128,000 files, in three alternating runs. "After" has the relay and the three queries, whose shares were not measured.

| | Files/s | Longest publish, s |
| --- | --- | --- |
| Before (b267b34) | 9,108; 10,085; 9,671 | 2.0; 1.5; 1.5 |
| After (ddcb60c) | 10,250; 9,880; 10,493 | 1.8; 1.9; 1.8 |

The median gains 6%, the ranges overlap, and the longest publish is no better. 0.1.0 had 15,000 or more in earlier runs, so **the target of 1.2 times that is missed**.

One run of `bench/many_nodes.py faults --nodes 400` with "after" kept 1,208 publishes/s and verified all 95,103 files. It had four fences for its four faults, and its longest publish took 3.2 s.
