# Slow nodes measure themselves, and are demoted

**Problem.** Among 22 nodes, one with 100 ms per disk request raised the others' p99 70 to 240 times, and one that ran for 50 of each 500 ms 11 to 59 times. Health stayed `ok`.

## Who measures

| Option | Verdict |
| --- | --- |
| Every node reports its call latency per peer, and three peers name a slow one | On paper: a call's time includes lock waits, deferred flushes and responses that are held for 200 ms. It also adds work to every call, and needs a rule against slow reporters. |
| Permanent probes to three peers | On paper: four times the messages of an idle node, and too few samples for packet loss. |
| The lateness of the heartbeat's timer, for CPU | On paper: it locks in phase with a periodic quota, because it is set while the process runs. |
| A late heartbeat starts a short measurement of the node itself | Chosen. A healthy cluster sends nothing more, and no call is timed. The answer says how long the controller held it, so the rest is the node's own delay. |

The third-highest sample counts, so one pause is no evidence. The minimum over three peers counts, so a slow peer is none either.
The price is that packet loss is noticed only when it hits a heartbeat: after 5 s on average at 10%, by calculation.

## Safety

A mark changes only choices that the protocol permits at any time: which complete replica is the primary, where a log or a new block goes, and who holds the term.
No lease, write set or acknowledgement depends on it. Taking the disks offline instead would make 3.5 groups unavailable with 12 slow nodes among 600.
An early release is a voluntary release, which the idle timer may also make at any time.

A cluster of under five storage nodes is never demoted: two busy replicas are half of it, so the comparison with the others shows nothing.

## Results

Simulated: 7 storage nodes and a diskless one, 8 publishes/s each, with the kernel's directory lock modelled. One seed. The p99 is that of the other nodes from 5 s after the fault's start.

| Fault | p99 without the rule, ms | With it | Longest publish with it, ms |
| --- | --- | --- | --- |
| A storage node runs for 50 of 500 ms | 436 | 2 | 450 |
| Its round trips take 200 ms | 4,234 | 2 | 1,365 |
| Its disk takes 100 ms | 3,734 | 2 | 636 |
| A diskless node's round trips take 200 ms; the rule is the early release alone | 295 | Under 50 | Not recorded |

Real: 20 storage and 2 diskless nodes in network namespaces, on tmpfs and four cores of a busy machine, 176 publishes/s. **One run**, with all mechanisms together; "before" is an earlier run of release 0.2.1.
No file was wrong, and no healthy node was fenced.

| Fault | p99 from 5 s on, times normal: before; now | Longest publish, s: before; now | Epochs |
| --- | --- | --- | --- |
| Disk takes 100 ms | 243; 1.1 | 3.6; 0.51 | 6 |
| Link delays by 200 ms | 773; 1.1 | 7.5; 0.53 | 5 |
| The same on a diskless node | 338 or more; 0.7 | 11.9 or more; 0.36 | 4 |
| Runs for 50 of 500 ms | 59; 1.3 | 0.99; 0.47 | 5 |
| The same on the active controller | Not comparable; 0.9 | 0.48; **1.50** | 5 |
| Stop beside a paused client | 1.0; 0.7 | 2.2; 0.04 | 16 |
| 10% of received packets lost | 9.3; **37** | 0.46; 0.70 | 5 |

The link's "before" includes the settling of directory times, which entry 1320 removed.

**Two misses.** The lossy node was demoted only after 17 s of the 20, and its next measurement was probably clean. A heartbeat is too rare a trigger, and three slow probes to each peer too strict; slow foreground calls should trigger too.
The starved controller's longest publish grew. That was not traced; the likely cause is that the move of masters waits for reports through that controller, and for etcd if it leads it.

**Wrong guess.** A controller's own late answers were expected to reveal its slow link. They do so only through etcd, and the simulation found a p99 of 3.6 s. The controllers are now told to measure when two nodes' heartbeats are late.
That alone missed a starved controller whose pauses fell inside the time for which it held each heartbeat, so both triggers remain.

**Not built.** Moving etcd's leadership, minimum lock modes for a slow node, and leaving write sets whose background writes lag.
