# Release 0.1.0 on 400 to 600 machines and processes

These are the measurements of release 0.1.0, and of the builds that led to it, with the targets of that time. The manual carried them until its figures were limited to the current code.
The disk format, link encryption and failover have changed since. Figures are from one run each unless a range is given.

| Target | Separate machines, [earlier code](#which-code-was-measured) | Processes on one machine | Met |
| --- | --- | --- | --- |
| Faults at 400 nodes: nothing lost, no stale read, `fsck` clean | 2.1 million files verified | 380,000 in four runs | Yes |
| Stalls elsewhere under 6 s | 400 machines: 6.2 s after a pause, 4.8 s after a crash. 60 machines: 3.7 s | [At most 3.8 s](#four-faults) in 16 faults at 400 | Only on one machine, and on 60 |
| No stall without a fault | One of 21 s at 600, one of 8.8 s at 400 | [Its cause](#a-directory-becomes-cacheable-again) costs 0.07 s, and 1.1 s on the earlier code | Only on one machine |
| Under 100 MiB resident at the smallest budget | Restart of 600: 144 MiB on the active controller | [71 to 76 MiB](#restart-of-600-processes) | Only on one machine |
| Many directories: 80% of linear from 50 to 600 machines | 107,000 files/s with 10 writers per directory: 70% over 10 s from cold, 89% in the last 5 s | | Only once connected |
| 400 machines, one new directory: 50,000 files/s, p99 under 50 ms | 18,900 files/s, 69% of plain TCP; p99 470 ms | [16,700 files/s](#burst) once connected; p99 370 ms | No |
| `frames` mix: 5,000 files/s, no decay | 6,000 files/s on 600 machines for 3 minutes, with deletion | | Yes, apart from the stall above |
| 40 million files: rate, memory and recovery time hold | [48 million](#growth): 51,000 files/s at first and 55,000 at the end, within 198 of 256 MiB | | Yes |
| 10 million in one directory: 70% of the rate at 100,000 | 85 to 93% | | Yes |

## Which code was measured

Every run on separate machines precedes commit 7d27124, and none was repeated. The runs on [one machine](#one-machine) are from around commit
41f42c3, with glibc's allocator, unless they say otherwise. These changes lie between the two:

| Change | Figures that it should affect |
| --- | --- |
| A node loads a directory's time blocks once, and a master shares equal scans and returns only the latest block | The stalls without a fault |
| A fenced node's locks are released after the replay, one epoch earlier | Stalls after a fault |
| A lock master runs one task for all fenced nodes, and a node reports its merged groups together | Memory in a restart |
| Nodes connect in advance | Runs from cold, which should approach those with open connections |
| A create on the node that is striping a directory does not revoke the other writers' locks afterwards | First publishes |
| Each group's inode numbers start at a different index | Kernel CPU time of a mount that caches files of many writers |

One machine has neither the latency nor the slow, saturated single cores of the separate ones, so its results do not show that
those would now meet a target.

## One machine

32 cores, one disk and loopback; `memory_budget` 64 MiB. Up to 14 other processes of the lowest priority ran beside the measurements.
bench/README.md describes the scenarios.

### Four faults

400 nodes publish 1,200 small files a second by rename into 32 directories, while others verify and delete them. About a quarter of
the machine's CPU time stays idle.

    bench/many_nodes.py NEW_DIRECTORY faults --nodes 400

| Longest operation on another node, s | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| A node pauses for 20 s | 3.5 | 3.4 | 3.2 | 3.1 |
| A node is killed | 3.2 | 3.1 | 3.1 | 3.4 |
| The active controller is killed | 3.5 | 3.6 | 3.7 | 3.8 |
| A node is killed, and returns with a copy of its disk from before the load | 3.6 | 3.6 | 3.1 | 3.4 |

Each run verified all of its 95,000 files. No call failed, no progress file was stale, only the four nodes were fenced, and `fsck --data` was
clean. Health was `ok` within 1.2 s of the controller or the node with the old disk being ready again; at this load, that disk has little to copy. Runs 1 and 2 had
an [experimental order of connections](151-first-publishes.md). The cause of the 0.9 s latencies at 16 s in run 4 is not known.
A further run, at commit ea99155, verified 95,110 files without a failed call, and had stalls of 3.2 to 3.4 s.

| Step of a stall, over the 16 faults | Median | Range |
| --- | --- | --- |
| The lease expires, and the controller starts the fence's epoch | 3.2 s | 2.9 to 3.3 s |
| The recoverer installs that epoch | 56 ms | 22 to 109 ms |
| It reads the log, and rewrites its last records | 45 ms | 10 to 115 ms |
| It replays the log; each replica must first install the epoch | 104 ms | 20 to 241 ms |
| A second epoch releases the locks | 120 ms | 35 to 171 ms |
| **From the fence to the release** | **330 ms** | **218 to 504 ms** |
| Meanwhile, a node whose log lost a replica moves it, in two epochs | 333 ms | 223 to 588 ms |
| The rest of the recovery, for which no other node waits | 85 ms | 45 to 155 ms |

In one traced run, new lock masters had every live node's report within 0.3 s of the fence. Most of the time after the fence goes to sending epochs to every node.

### A directory becomes cacheable again

All 400 nodes write into one directory. Eight threads on each then stat it, all at the same moments, until the master
grants S again and every node needs its time blocks. Three alternating runs:

    bench/many_nodes.py NEW_DIRECTORY quiet_directory --nodes 400

| | Longest `stat` | Highest peak memory; median node |
| --- | --- | --- |
| The parent of commit 7d27124, with the different first indexes | 1.1 s (0.9 to 1.4) | 279 MiB (279 to 284); 33 MiB |
| 0.1.0 | 0.07 s (0.04 to 0.09) | 42 MiB; 31 MiB |

The earlier code shows the growth of the [stall on separate machines](#a-stall-without-a-fault), 250 against 400 MiB, but an eighth of its length.

### Restart of 600 processes

    bench/many_nodes.py NEW_DIRECTORY restart restart restart --nodes 600

| Three restarts of one cluster | Until healthy | Peak memory: active controller | Median node | Highest other |
| --- | --- | --- | --- | --- |
| With one task for each fenced node and one request for each group | 18 to 19 s | 86 to 91 MiB | 39 MiB | 56 to 72 MiB |
| 0.1.0 | 16 to 19 s | 71 to 76 MiB | 39 to 40 MiB | 47 to 48 MiB |

One further restart of each gave 102 and 71 MiB on the active controller, and 68 and 75 MiB on another node. About 25 MiB of each
figure is code. The active controller has several copies of the map, and the requests that wait for its next commit; a slower one has more of those.

### Burst

400 nodes publish 320 files each into one new directory, with cold locks. The machine's cores set the rate.

    bench/many_nodes.py NEW_DIRECTORY burst --nodes 400 [--set connects_in_advance=true --idle-seconds 30]

| Three alternating runs | Files/s | p99, ms | Median first publish, ms |
| --- | --- | --- | --- |
| Cold connections, as after `local up` | 14,700 (13,600 to 14,800) | 442 (442 to 461) | 432 (388 to 442) |
| Connected in advance, the default on separate machines | 16,700 (14,300 to 17,900) | 372 (333 to 372) | 221 (198 to 246) |

| Round trips of a first publish: 128 simulated nodes, 2 to 3 ms each, three seeds | One thread per node: median | Four: median | Four: slowest |
| --- | --- | --- | --- |
| Cold connections | 16 | 19 to 20 | 26 to 27 |
| Connected in advance | 12 | 13 to 14 | 15 to 16 |

### Simultaneous listings

All 400 nodes list one directory of 100,000 files, starting at the same moment.

    bench/many_nodes.py NEW_DIRECTORY burst listing --nodes 400

In three runs, the last listing ends after 8.2 s (7.4 to 14.0). No node grows by more than 7.5 MiB, and the median one by 2.7 MiB.
A master limits the pages that it holds.

### Start-up, idle load and name locks

These figures are from code before commit 7d27124. Other work kept the load average above 80, so rates vary by 2 times between runs.

| Nodes | One directory, files/s | With `uses_name_locks=false` | First publish p50 / p99, ms | The same with `uses_name_locks=false` |
| --- | --- | --- | --- | --- |
| 16 | 4,000 | 170 | 32 / 198 | 163 / 380 |
| 64 | 6,900 | 200 | 89 / 182 | 759 / 1,656 |
| 400 | 8,400 (5,000 to 12,200 in five runs) | 250 | 380 / 943 | 3,772 / 7,068 |
| 600 | 6,300 and 11,300 | | 471 / 846 | |

At 400 nodes, a first publish takes about twice as long as a later one, so nodes do not take turns at the directory's lock.
In five rounds of `wutong bench race`, `mkdir -p` succeeded on all 400, and exactly one `O_EXCL` create did.

| | 400 nodes | 600 nodes |
| --- | --- | --- |
| First start | 7 to 14 s, 30 to 35 epochs | 13 to 17 s, 59 epochs |
| Idle CPU: median node; active controller, without etcd | 0.04%; 7.5% | 0.04%; 11% |
| Resident after a run: median; highest | 29 to 31; 63 to 105 MiB | 32 to 34; 47 to 51 MiB |
| Open descriptors of the median node: idle; after a run | 28; 86 | 28; 93 |
| Five nodes killed and restarted together | Healthy in 4 s; `fsck` clean; no other node fenced | |
| One node paused for 20 s under load | 48,858 files verified; `fsck` clean; no other node fenced | |

## Separate machines

These figures are from [earlier code](#which-code-was-measured). Each node is a virtual machine with one core and 4 GiB, with default settings and four benchmark threads. Round trips take
2 to 3 ms, through tunnels that use the node's core: a machine answers at most about 3,300 round trips a second, over TCP or UDP.
The first packet to a peer can be delayed by seconds, processors differ by up to 2 times, and the host takes up to half of a busy
core away. A cluster of 400 is healthy 4 s after its first start, and one of 600 after 18 s.

Another machine reads back every file. *Plain TCP* is `wutong bench tcp-limit`, which makes only the two round trips of a publish.
bench/README.md describes the commands; each also takes `--mounts`, `--seed`, `--host-index`
and `--host-count`, and `night` a `--state-directory`.

### Many directories

    wutong bench publish --seconds 10 --size 1-8192 --keep [--directories 32]

| Machines | 10 machines per directory, files/s (share of linear) | The same in the last 5 s | p99, ms | All machines in 32 directories: first run | Second run | Its p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 12,700 | 12,700 | 56 | 12,500 | 11,700 | 76 |
| 100 | 22,900 (90%) | 23,500 (92%) | 67 | 21,400 | 21,600 (93%) | 78 |
| 200 | 38,100 (75%) | 38,700 (76%) | 85 | 37,900 | 37,100 (80%) | 95 |
| 400 | 72,300 (71%) | 89,800 (88%) | 82 | 57,100 | 71,100 (76%) | 120 |
| 600 | 106,900 (70%) | 136,300 (89%) | 77 | 38,800 | 77,500 (55%) | 167 |

Every run starts with new directories and cold locks; the p99 with 10 writers is that of the median directory. The rows ran on
different machines, which probably explains the low one at 200.

From 128 nodes, a shared directory has 64 stripes, so each writer first connects to 64 machines. In 32 directories, every pair of
machines connects, and the second run finds those connections open. At 600, plain TCP with that pattern starts at 100,000 round trips
per second and needs 6 s to reach 260,000. Wutong needs 3 s to start, and then runs at 70,000 to 110,000 files/s; its second
run has 38% of the plain rate of 206,000. A writer then reaches each master too rarely to batch, so lock releases and home writes
cost calls of their own. The median core is 69% busy, and the active controller's 95%.

### One new directory

400 machines publish 320 files each, while one runs `ls -l`. The figures are the median and range of three runs, all with cold locks.

    wutong bench publish --files 128000 --seconds 60 --size 1-8192 --list-interval-ms 1 --list-stat --keep
    wutong bench tcp-limit --files 128000 --seconds 60 --servers 64 --address IP:PORT

| | Files/s | Best second | 95% done after, s | p50, ms | p99, ms | Busiest; median core |
| --- | --- | --- | --- | --- | --- | --- |
| A new cluster | 18,900 (14,200–23,900) | 45,800 (41,700–62,300) | 4.3 | 18 | 470 (440–700) | 87%; 28% |
| Connections open | 24,300 (20,400–26,100) | 61,500 (58,800–61,900) | 3.0 | 19 | 470 (230–730) | 85%; 29% |
| Plain TCP | 27,200 (19,300–39,900) | 63,500 (62,600–76,900) | 2.3 | 15 | 120 (110–290) | 77%; 19% |

Plain TCP misses both targets on these machines too. Wutong has 69% of its rate, and 89% with open connections.

- **The slowest machines set the rate.** The kernel serializes a mount's creates in one directory, and each waits for one round trip,
  so a machine whose round trips take 15 ms needs 5 s.
- **The first publishes set the p99.** They are 1.25% of all, and their median is 0.1 to 1 s: all 400 nodes need the directory's own
  lock master while the directory is being striped.
- The node with the most packets is a controller, where Wutong uses 12% of the core. The tunnel and the kernel use most of the rest.

`ls -l` takes 20 to 45 ms per entry during the burst. Afterwards the directory's names are listed at 51,000 entries/s.

### Sustained load

600 machines publish the `frames` mix (mean 0.4 MiB) by rename at a fixed rate, while others verify and delete the frames.

    wutong bench night --seconds 180 --rate 6000 --directories 32 --size mix --retain 32 --asset-loads 0

The rate is 5,990 files/s from 12 to 42 s and 6,000 in the last 30 s, with a p50 of 47 ms and a p99 of 850 ms. All 1,080,886 files were
verified, no node was fenced, and `fsck` was clean. Without a limit or deletion, 400 machines publish 19,000 such files/s for 5 s.

### Faults

400 machines publish small files into 32 directories as fast as they can, while others verify and delete them.

    wutong bench night --seconds 115 --directories 32 --size 1-8192 --retain 256 --asset-loads 0

| Fault | Longest operation elsewhere | From the node's return until health is `ok` |
| --- | --- | --- |
| The active controller is killed | 4.8 s | 4 s |
| A node pauses for 20 s | 6.2 s | 5 s |
| A node is killed, and returns with a copy of its disk from before the runs | 4.6 s | Between 41 and 95 s, copying 246 MB beside the load |

All 2,056,053 acknowledged files were read back, no call failed, no progress file was stale, and only those three nodes were fenced.
`fsck` then checked 2.7 million inodes in 7 s and was clean.

The paused node was fenced after 2.7 s. Slow operations then ended in three waves, about 1.3, 2.0 and 3.3 s later. That code logged no
recovery steps, so the cause is not established. It needed three epochs in sequence, and a log move, which has two, took 0.95 s. The pause began
as the backlog of the stall below cleared, and several cores were saturated.

### A stall without a fault

In the last two runs, all machines stopped once: for 21 s at 600 machines and 8.8 s at 400. One node was meanwhile CPU-bound and grew by
1 GiB and 400 MiB. The time and the sizes fit this cause: the run's parent directory, which every node had written, became cacheable
again, and each of 8 threads on every node scanned its time blocks at one master.

[One machine](#a-directory-becomes-cacheable-again) reproduces that with the code of these runs, and not with 0.1.0.

### A compressed night

60 machines load assets, and publish, verify and delete the `frames` mix for 7 minutes. One random machine after another fails:
4 kills, 4 power losses, 7 partitions and 1 pause.

    wutong bench night --seconds 420 --rate 500 --directories 32 --size mix --retain 64

All 209,557 acknowledged frames were verified and deleted, with no failed call and no wrong answer, and `fsck` was clean. Each fault
fenced only its own node, and the longest operation on another took 3.7 s.

### Restart

All 600 machines are killed, and restart with 2.4 million files and `memory_budget` 64 MiB. The cluster is healthy after 26 s.

| Resident memory, MiB | Median node | Highest, except the active controller | Active controller |
| --- | --- | --- | --- |
| Peak during the restart | 74 | 88 | 144 |
| 5 s later | 39 | At most 65 | 65 |
| Peak after all have published into 32 directories | 74 | 104 | 144 |

[One machine](#restart-of-600-processes) has later figures.
A connection takes about 7 KB. The median node has 195 descriptors after the restart, and 708 once it has contacted every peer.

### Growth

48 four-core machines with a `memory_budget` of 256 MiB publish files of up to 256 bytes in three runs on one cluster. A second load
fills one large directory at the same time.

    wutong bench publish --mounts /farm --seed N --host-index I --host-count 48 \
        --seconds 235 --threads 32 --directories 256 --size 1-256 --keep

| | Empty | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Files in the cluster at the end, millions | | 14 | 32 | 48 |
| Files/s | | 51,200 | 57,100 | 55,400 |
| The second load's files/s | | 7,900 | 8,800 | 2,900 |
| p50; p99, ms | | 15; 182 | 15; 160 | 15; 174 |
| Resident memory at the end: median; highest, MiB | | 138; 146 | 175; 186 | 182; 195 |
| From a killed node's restart until health is `ok`, s | 2.5, 2.7, 3.1 | | | 0.8, 2.5, 3.1 |

After each run, every directory was listed and another machine read back every file: 38,502,109 files, with no failed call and no
mismatch. Memory levels off as the caches fill: the last 16 million files added 7 MiB, and no node ever exceeded 198 MiB.

The longest publish of these runs took 2 s. Two of the second load took 20 s, on one machine, while two of its cores were busy and the node was idle.
The probable cause is an invalidation of every name of that mount, a mechanism of the measured build that
0.1.0 lacks.

### Checking

`wutong fsck` on the same cluster, without `--data`. Every result was clean.

| Load | Inodes, millions | Scans | Time | The command's CPU time; peak memory |
| --- | --- | --- | --- | --- |
| None | 49.2 | 1 | 72 s | 1.3 s; 23 MiB |
| 4,000 publishes/s and one listing | 49.8 | 3 | 128 s | 1.8 s; 28 MiB |
| About 7,000 publishes/s, and reads at full speed | 33.3 | 3 | 200 s | 1.2 s; 25 MiB |

Without load, the median node used 33 s of CPU time and the slowest 54 s. The peak memory of the 47 nodes with warm caches did not rise. A node
that had just restarted went from 38 to 60 MiB, its index cache included. At 4,000 publishes/s, the p99 was 29 ms before the check and
29 to 65 ms during it, over periods of 10 s, and no publish took over 182 ms.

## Simulation

1,000 whole nodes publish into one directory. Five then lose power, the active controller included, and the cluster is healthy after
3.6 s of simulated time; after all lose power, 3.7 s. Every file is read back, and `fsck` is clean. It needs 26 GiB and about 10 minutes:

    build/tests/sim_test --gtest_also_run_disabled_tests --gtest_filter='*Thousand*'
