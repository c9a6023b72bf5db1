# Independent review of changed fault tests and of the code from b4b4228 to a7b6665

The reviewer is a model that wrote none of the reviewed changes.

## Changed tests that were weaker, and are restored

Each restored test passes, so none of these changes hid a fault of the system.

| Test | Change | Finding | Now |
| --- | --- | --- | --- |
| `GroupLossTest` (9e7591f) | Excused files written just before the loss. | The old test was wrong: a change that is only in a lost log cannot be reported. But the whole tree is written in about one write-back delay, so the excuse covered 31 to 39 of the 40 files of each erased node, also of the node whose log survived. | Only the writer of a lost log is excused. A second run waits for the write-back and excuses nothing. |
| `RenameInvalidatesDirectoryEntryOnAllNodes` (9e7591f) | Showed the rule's need on 16 nodes only. | The 600-node run passed without the rule (3 of 3 seeds). The model blocks 1 notification in 200 for 1 s, in which all entries expire. First guess, wrong: the longer release delay. | That block is off in this test, and 600 nodes fail without the rule again. |
| `SingleNodeFaultTest` (37f4827) | 13 faults instead of 3, with random durations. | Stricter overall, but a node stayed away for 8 s in only half of the seeds. | The three old cases are back: at most 4.1 s. |
| `MergeTest.SurvivesPowerLossWhileReplicaIsDown` (e1b6e43) | Replaced by a case with a backfill. | The default settings were no longer run. | Both run. |
| Partition probe (3b3e3fb) | The warm-up loop accepts `ESTALE` for a replaced file. | Right for a read, since P8 excludes a fenced reader. It also excused a failed `open`. | `open` is not excused. 3 runs pass. |
| Campaign checker | f00cae7 added sizes and removed the excuse for moved directories. | Stricter. Two older excuses remained: `EIO` and `ESTALE` for any call on a faulty node, and local reads of an undone rename, unlink or chmod, which 870ed2a made illegal. | Both removed. 2 runs on real mounts: 29 faults, 963,692 operations, no violation. |

## Changed tests that stand

| Test | Verdict |
| --- | --- |
| `KeepsNodesThatAreStarvedOfCpu` (9e7591f) | The excuse hid a real fault. 6af46cf fixed it and restored the test. |
| `FilesClosedWhileNodeIsDown...` (9e7591f) | The files are still read without a wait. Only `fsck` waits for the designed merge delay. |
| `bucket_cache_test` (9e7591f), `failover_test` (edf0dc6) | Setup only; each still asserts a failure without its rule. |
| Simulator's partition, 5 s to a third of the dead-peer timeout (4c1f840) | 5 s was a third of the old timeout, and exceeds the new one. |
| Expected merge order (522ac46) | The same nodes, with the target that the fix selects. |
| History checker (71c8c25, 4fa77dc, 870ed2a) | The repeated hole punch and both excuses for rolled-back calls are gone. `ENOSPC` needs a fault that fills disks, `EINTR` an abandoned call. |
| Retransmission backoff in the simulated network (37f4827) | Harsher. A partition no longer delivers a frame over 3 s late; delay spikes and pauses still do. |
| Merge tests that remove a second rule or call `TrustLiveDisks` (89b7719) | They isolate each rule from the new one, which has its own test. |
| `SaturatedLinksFenceNoNode` (9c140d4, a373746) | More cases must pass. It no longer shows that `bulk_read_window` is needed by itself. |
| Latency limit of a returned group, 10 to 30 ms (5edc93a) | With a capped disk and a write load that the first version lacked. |
| Handshake and refusal tests (edf0dc6) | Follow the new frames. Replay and reflection stay covered. |
| Scenario 14 (2273217), scenarios 16, 18 and 26, stopped mounts (9c98a3b), planted damage (d52a742) | As strict or stricter. Scenario 13 still covers a pause. |
| Starvation in the campaign bounded at 0.2 s (a7b6665) | Milder, for a good reason: the test's own delay counted as a stall. Its author reports that the old code still fails; `test_starved_callers.py` covers longer starvation. |

## Product code

Reading found no way to break P1 to P8 in the handshake, shared connections, the send window, shortened
leases, relayed lock reports, the merge rule, deferred sweeps, provisional changes, hole punching,
sliced scans, the distributed `fsck` or the kernel adapter. The adapter got the least attention.

- The server now proves the key before the client does. That permits offline guessing, which is
  harmless only because the key is 256 random bits. A key that an operator chooses would need the old order.
- Two lost renewals ended a lease for good. The owner fixed that meanwhile (52233b8).
- The promises did not say that a crash of both replicas, of which one returns, now needs an operator.
- **No simulated campaign had more than 7 nodes**, but write-back delays, release delays, stripe counts
  and the placement of directories change from 30 nodes on. With the values for 600 nodes forced on
  small clusters, 6,000 seeds and the stall test passed (at most 5.4 s). `--nodes 64` is new, and its
  seeds 1 to 1,000 passed. With clients on all 64 nodes the linearizability check did not end, so 7 run them.
- Not explained: one `rename` took 6.5 s during a one-way partition of another node, on a machine that
  other work saturated. Probably the campaign had starved it, without a bound until a7b6665. In 15 more such
  partitions the longest stall was 3.9 s.
