# One-machine figures of releases 0.1.0 to 0.2.1

The manual's [performance page](../docs/performance.md) had collected the figures of three releases, so a reader could not tell which described the product. This entry keeps them, with their methods.
[Cost of the correctness fixes](#cost-of-the-correctness-fixes) is of builds that led to 0.2.1, and [Against the peers](#against-the-peers) of 0.2.0. The other sections are of 0.1.0, or of builds that led to it.

The publish figures come from one virtual machine that ran all nodes: 32 AMD EPYC vCPUs, 125 GiB, and one virtio disk with ext4.
It ran nothing else, but its host was shared, so repeats can differ by a factor of 2 or more.

## Cost of the correctness fixes

The kernel caches no name or attribute of a file, an `O_EXCL` create is durable, `O_TRUNC` is a request of its own, a durable write takes two flushes, and an unlock commits the writes before it. These are medians and ranges of three
alternating runs on 16 nodes with disks of 8 GiB, with the first `bench suite` command [below](#against-the-peers). The last five rows are means of a Python loop on one mount.
The gain in `frames` is unexplained; 0.2.0 has reached 3,492 in an earlier measurement.

| Case | 0.2.0 | Commit `4739756` |
| --- | --- | --- |
| `hot-directory`, files/s | 21,359 (19,896–22,010) | 18,965 (14,249–19,714) |
| `shots`, files/s | 8,860 (5,212–9,827) | 7,958 (7,541–8,042) |
| `frames`, files/s | 874 (865–1,480) | 1,824 (1,714–2,004) |
| `end-to-end`, files/s | 4,585 (4,426–5,786) | 3,818 (2,871–3,955) |
| `small-writes`, files/s | 9.8 (9.6–10.3) | 8.7 (8.2–8.9) |
| `handoff`, steps/s | 6,045 (5,689–6,503) | 3,060 (2,958–4,254) |
| `assets`, loads/s | 56,050 (33,541–60,333) | 33,133 (31,992–34,182) |
| `stream`, written MiB/s | 1,913 (1,799–2,044) | 1,864 (878–1,891) |
| `stream`, read MiB/s | 3,446 (2,547–3,455) | 3,908 (3,414–3,915) |
| Warm `stat`, µs | 3.9 (2.7–4.0) | 110 (85–114) |
| Cached `pread` of 4 KiB, µs | 0.9 (0.8–1.4) | 45 (43–48) |
| `O_EXCL` create, write and close, µs | 953 (831–1,047) | 1,898 (1,877–2,125) |
| `O_TRUNC` open, write and close, µs | 804 (800–817) | 1,976 (1,917–1,979) |
| `flock`, a write to another file and unlock, µs | 127 (118–140) | 870 (821–896) |

The fixes also cost CPU time, which adds up when 400 nodes share one machine. These are ranges of three alternating runs of the [four faults](../docs/scale.md)
on 32 cores, at the default rate and with `--rate 600`. No run that ended had a failed call, a wrong answer or a lost file. At 1,200 files/s, the later code saturates
the machine: one run fenced a fifth node, and another fell too far behind its schedule to inject the last fault, and is omitted. Separate machines were not measured.

| 400 nodes | 0.2.0 at 1,200 files/s | Commit `6d8345f` at 1,200 | 0.2.0 at 600 | Commit `0ebd807` at 600 |
| --- | --- | --- | --- | --- |
| Files/s | 1,208 | 991–998 | 614 | 614 |
| Median publish, ms | 7.7 | 388–442 | 5.7–6.8 | 26–110 |
| Longest operation on another node, s | 3.6–4.4 | 17.1–17.6 | 3.0–3.3 | 6.2–8.2 |
| CPU time, s | 2,174–2,189 | 3,095–3,182 | 1,929–2,005 | 2,589–2,782 |

## Against the peers

Wutong, at commit `3bee21f`, has 16 nodes and default settings. It runs without `--fsync`, because every `close` is durable on two nodes.
MooseFS has 8 servers, 16 mounts, `--fsync` and `DURABLE=0`, with which it waits for no disk.
Each figure is the median and range of three alternating runs on new clusters, on Linux 6.18. No run had an error or a wrong answer.

    wutong local up DIRECTORY --nodes 16    # Or: DURABLE=0 bench/peers/moosefs up DIRECTORY 8 16
    wutong bench suite MOUNTS hot-directory shots frames end-to-end small-writes handoff assets stream --seconds 3
    wutong bench suite MOUNTS hot-directory end-to-end --busy --seconds 3

The measured runs used a standalone load generator with the same [cases](../bench/README.md#standard-cases) as `wutong bench`, so that
release 0.1.0 could be [compared](282-speed-against-the-release.md) too. `--busy` adds one spinning thread per core.
A ratio above 1 means that Wutong is faster; losses are bold.

| Case | Wutong | MooseFS | Ratio | Target | Met |
| --- | --- | --- | --- | --- | --- |
| `hot-directory`, files/s | 20,821 (20,151–21,232) | 6,199 (5,770–6,296) | 3.4 | 5 | **No** |
| `hot-directory`, p99, ms | 12.9 (10.2–15.1) | 38.2 (37.4–42.6) | 3.0 | 1 | Yes |
| `hot-directory`, read-backs/s | 46,484 (45,584–48,044) | 12,111 (12,100–12,744) | 3.8 | | |
| `hot-directory`, unlinks/s | 11,614 (10,817–12,085) | 17,316 (16,762–17,823) | **0.67** | 1 | **No** |
| `shots`, files/s | 9,264 (9,201–9,796) | 4,472 (4,285–4,636) | 2.1 | 3 | **No** |
| `shots`, p99, ms | 13.2 (12.9–13.5) | 22.2 (21.3–23.2) | 1.7 | 1 | Yes |
| `shots`, unlinks/s | 22,133 (21,600–23,186) | 26,076 (24,037–26,228) | **0.85** | | |
| `frames`, files/s | 3,206 (2,955–3,648) | 2,221 (1,826–2,338) | 1.4 | 2, or the disk's limit | By the disk |
| `frames`, p99, ms | 71.6 (64.3–78.1) | 356 (326–405) | 5.0 | 1 | Yes |
| `frames`, read-backs/s | 6,150 (5,832–7,627) | 7,653 (5,071–8,065) | **0.80** | | |
| `frames`, unlinks/s | 19,267 (18,508–20,206) | 24,927 (23,172–25,371) | **0.77** | | |
| `end-to-end`, files/s | 5,545 (5,087–5,671) | 3,232 (2,667–3,298) | 1.7 | 3 | **No** |
| `end-to-end`, p99, ms | 25.9 (23.7–28.8) | 28.8 (28.8–38.2) | 1.1 | 1 | Yes |
| `end-to-end`, second read-backs/s | 65,859 (63,864–71,316) | 17,466 (17,461–18,964) | 3.8 | | |
| `end-to-end`, unlinks/s | 21,258 (20,948–22,897) | 25,431 (22,241–26,373) | **0.84** | | |
| `small-writes`, MiB/s | 76.7 (62.9–77.8) | 64.3 (58.2–69.5) | 1.2 | 4 | **No** |
| `small-writes`, p99, ms | 126 (126–167) | 137 (123–160) | 1.1 | 1 | Yes |
| `small-writes`, unlinks/s | 1,168 (940–1,286) | 1,842 (1,713–2,009) | **0.63** | | |
| `hot-directory --busy`, files/s | 6,688 (5,350–7,378) | 4,346 (3,766–4,738) | 1.5 | 3 | **No** |
| `hot-directory --busy`, p99, ms | 35.8 (35.0–36.6) | 30.1 (28.8–35.8) | **0.84** | 1 | **No** |
| `hot-directory --busy`, unlinks/s | 2,091 (2,020–2,710) | 8,353 (7,502–9,127) | **0.25** | 1 | **No** |
| `end-to-end --busy`, files/s | 1,289 (1,135–1,324) | 2,206 (2,004–2,306) | **0.58** | 2.5 | **No** |
| `end-to-end --busy`, p99, ms | 123 (118–128) | 56.4 (51.8–58.9) | **0.46** | 1 | **No** |
| `end-to-end --busy`, second read-backs/s | 9,959 (9,312–10,679) | 14,089 (10,943–15,230) | **0.71** | | |
| `end-to-end --busy`, unlinks/s | 3,903 (3,861–3,970) | 15,733 (14,791–18,088) | **0.25** | | |
| `handoff`, steps/s | 6,017 (5,489–6,173) | 2,987 (2,696–2,989) | 2.0 | 3 | **No** |
| `assets`, loads/s | 57,221 (56,232–61,709) | 7,276 (5,833–7,343) | 7.9 | 5 | Yes |
| `stream` write, MiB/s | 1,778 (1,540–2,059) | 1,156 (750–1,163) | 1.5 | 1.3, or the disk's limit | Yes |
| `stream` read, MiB/s | 2,886 (2,720–3,665) | 4,841 (1,921–4,913) | **0.60** | 1.3, or the disk's limit | By the disk |
| `stream` shared read, MiB/s | 6,225 (2,336–6,602) | 1,113 (916–1,145) | 5.6 | | |

- **With busy cores, MooseFS is faster end to end**, and it unlinks faster in every case.
- "By the disk" means that the transfer rate exceeds that of `fio` [below](#roofline-and-the-misses), which ran on another instance of the machine.
- By default, `local up` writes the first 512 MiB of each disk file before the run. Without that, one run of an earlier build
  lost 2% in `hot-directory` and 15% in `shots`.
- Wutong's nodes run at nice value -10, and the peers at 0.
- The vCPUs waited 3 to 21 s for the host in each round of 140 s. On a contended host, Wutong's rates fall by up to half.
- `single-task` was measured only for 0.1.0, at commit `d13a27e` with `DURABLE=0 bench/compare.py moosefs`: 1,245 (1,190–1,377) files/s
  against 333 (324–342). That is a ratio of 3.7.
- CephFS was measured only for 0.1.0, in two runs with `--seconds 4` on another instance of the machine, without `end-to-end`,
  `small-writes` or `--busy`. It was slower than MooseFS except in the shared read, with 2,046 and 2,652 MiB/s.
  [The baseline](091-baseline.md) has all its figures, and the gain of 0.1.0 over the tag `baseline`: 32 times in `hot-directory`,
  6.5 in `shots`, 4.7 in `frames`, 1.9 in `single-task`, 9.8 in `handoff` and 2.7 in `assets`.

## Roofline, and the misses

    fio --name=x --filename=FILE --size=4g --direct=1 --sync=dsync --rw=randwrite --bs=8k --numjobs=16 --runtime=2 --time_based --group_reporting

| Two runs on a written file | Requests/s | MiB/s | Mean latency |
| --- | --- | --- | --- |
| 8 KiB synchronous writes, 1 job | 7,518 to 8,226 | 58 to 64 | 0.13 ms |
| 8 KiB, 16 jobs | 30,325 to 30,478 | 237 | 0.52 ms |
| 64 KiB, 16 jobs | 20,556 to 21,712 | 1,284 to 1,357 | 0.75 ms |
| 1 MiB, 16 jobs | 1,720 to 2,139 | 1,719 to 2,138 | 8 ms |
| 1 MiB reads, 16 jobs | 1,660 to 2,284 | 1,660 to 2,283 | 8 ms |

All replicas share this disk. At two flushes per replica it allows 7,500 small publishes/s; group commit passes that.

| Miss | Cause |
| --- | --- |
| `frames` | Two copies of 0.4 MiB per file make 2,700 MiB/s, which is more than `fio` reaches above. Twice the peer's rate would need 3,600 MiB/s. |
| `handoff` | A step waits for 1.26 flushes on two replicas, which MooseFS does not. With its FUSE requests and network hops, the [floor](090-publish-path.md#a-second-look-with-kernel-tracing) is about 2 ms, or 8,000 steps/s. |
| Unlinks | The kernel runs one unlink per directory and mount at a time, and [the flush is over half of it](130-one-unlink.md). The disk's request rate caps them at 15,000/s. |
| `stream` | Wutong writes two copies, 3,600 MiB/s, and reads from the disk; both exceed the rates above, which are from another instance of the machine. MooseFS uses its servers' page cache. |

The runs were not profiled for the causes of the other misses.

**This disk cannot sustain `frames`.** `fio` writes 1,500 MiB/s for the first 28 GiB, and 450 MiB/s from then on. With
`--rate 1000 --seconds 60 --max-mib 40000`, which needs 800 MiB/s, the rate therefore fell to between 529 and 805/s in three of six
intervals, and the p99 rose from 23 ms to 15 s. No call failed. [Separate machines](../docs/scale.md) keep their rate.

## Cost of one publish

Sums of `wutong stats MOUNT --json` over 16 nodes during the publish phase; one sample each. A remote call is two messages.

| Case | FUSE requests | Remote calls | Log records | Disk flushes | Node CPU time, with polling |
| --- | --- | --- | --- | --- | --- |
| `hot-directory` | 6.2 | 2.0 | 1.0 | 0.91 | 0.71 ms |
| `shots` | 10.1 | 3.7 | 1.7 | 1.31 | 1.8 ms |
| `frames` | 6.6 | 3.6 | 1.0 | 0.79 | 4.6 ms |

## Tail latency

`wutong bench suite MOUNTS hot-directory --seconds 2 --keep` on 16 nodes; median and range of three alternating runs.

| Condition | Files/s | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| No other load | 21,373 (18,183–21,524) | 11.1 (10.9–12.4) | 26 (25–52) |
| `--list-interval-ms 1 --list-stat` | 20,285 (19,613–20,931) | 11.1 (11.1–13.8) | 25 (22–25) |
| 32 busy loops on the 32 vCPUs | 4,275 (4,256–5,744) | 45 (41–50) | 64 (62–75) |

A continuous `ls -l` costs the writers 5%, against a limit of 20%. The listing itself is slow under this load: it reads the
attributes of about 1,100 files/s.

After SIGKILL of a writing node at 20,000 files/s, **all writers in the directory stall for about 3 s**, then return to the full rate
(two runs, timeline only). A third run, on a contended host at 5,019 files/s, also verified all 68,226 files. The surviving
nodes had no error, a p99 of 31 ms, a p99.9 of 85 ms and a maximum of 3.1 s.

## One directory, more nodes

`hot-directory --seconds 4 --keep`, alternating with
MooseFS without disk syncs. The row for 400 nodes has the median and range of three runs; the others are one run each.
In that row, Wutong ran later than MooseFS and not alternately; on a contended host it reached only 8,886 to 13,996 files/s.

| Nodes | Wutong, files/s | p99, ms | MooseFS, files/s | p99, ms | Ratio |
| --- | --- | --- | --- | --- | --- |
| 16 | 15,254 | 23 | 5,278 | 23 | 2.9 |
| 64 | 19,616 | 48 | 5,470 | 137 | 3.6 |
| 400 | 18,316 (17,776–18,438) | 388 | 2,587 (1,977–2,799) | 1,692 | 7.1 |

The target at 400 nodes is 5. There, the first publishes of all 1,600 threads, with cold locks, have a p50 of 306 to 380 ms, a p99 of
549 to 639 ms and a maximum of 573 to 667 ms. With the baseline's whole-directory locks, 400 nodes reach 308 files/s with a p99
of 6.2 s. [The alternatives](092-publish-alternatives.md) compares hold times, stripe counts and polling.

## Reading and deleting

### Many nodes read one new file

The time until the last node has read and verified 1 GiB, against one node alone.

| Nodes | Links | Cooperative cache | One reader | All readers | Ratio |
| --- | --- | --- | --- | --- | --- |
| 65 virtual machines | 600 Mbit/s | On | 18.8 s | 25.5 s | 1.36 |
| 65 virtual machines | 600 Mbit/s | Off | 17.2 s | 96.4 s | 5.61 |
| 64 simulated | 10 Gbit/s | On | 0.87 s | 1.28 s | 1.46 |
| 64 simulated | 10 Gbit/s | Off | 0.87 s | 3.71 s | 4.25 |
| 600 simulated | 10 Gbit/s | On | 0.87 s | 1.47 s | 1.68 |
| 600 simulated | 10 Gbit/s | Off | 0.87 s | 34.4 s | 39.4 |

    wutong bench cold-read --mounts /farm --seed 1 --max-mib 1024 --host-index I --host-count 65
    build/wutong_simulate_cold_read --readers 64
    build/wutong_simulate_cold_read --readers 600 --memory-budget 128MiB --cooperative false

Each row is one run. The machines had two AMD EPYC cores each and a tunnelled network, and their speeds
can differ by a factor of 2; one of them wrote the file. Saturated links
[fence no node](112-send-window.md). The simulation charges for link bandwidth and
disk latency, but not for CPU time. There, three of 64 readers that send at 1/20 of the link rate raise the
ratio to 3.5, and a `memory_budget` of 64 MiB to 2.0.

### Program start-up

`bench/read_scenarios.py start-up CLUSTER_DIRECTORY` on 3 nodes, with 40 directories on the search path and one module imported from
each. Each figure is the median of 19 warm starts, alternating with local disk, on a 32-core virtual machine that also ran one `ls -lR`.

| Program | Local ext4, ms | Wutong, ms | Ratio | Target |
| --- | --- | --- | --- | --- |
| Python | 109 | 158 | 1.45 | 1.5 |
| Blender | 747 | 746 | 1.00 | 1.5 |

Python's margin is small. A warm start sends no network message, but waits for about seven kernel requests per directory.

### Deleting beside live publishes

The target is a million files at 10,000/s with publish p99 within 2x. **`wutong rm -r` meets it; 16 concurrent `rm -rf` miss the latency.**
Eight nodes on an otherwise idle machine with 32 AMD EPYC vCPUs publish 1,000 files/s while files of 1 KiB are deleted. Each of three
clusters ran `rm -rf` and then `wutong rm`. Each p99 is the median over 5 s intervals.

    bench/read_scenarios.py deletion CLUSTER_DIRECTORY [--files 512000 --directories 512 --rm-processes 16]

| Command | Files | Files/s | p99 without deletion, ms | With it, ms | Ratio | Worst interval, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `wutong rm -r` | 1,000,000 | 11,970 | 3.8 | 5.3 | 1.4 | 6.9 |
| | | 11,957 | 2.7 | 4.2 | 1.6 | 76.4 |
| | | 11,977 | 2.3 | 4.2 | 1.8 | 4.9 |
| Two `rm -rf` on each node | 512,000 | 11,504 | 2.4 | 5.3 | **2.2** | 6.5 |
| | | 12,625 | 2.1 | 5.2 | **2.5** | 7.7 |
| | | 11,689 | 2.9 | 5.2 | 1.8 | 13.2 |

The cause of the interval with 76 ms is unknown. `rm -rf` needs two synchronous writes per file, about 80% of what the one disk can do, and
[nothing paces it](160-deletion-and-event-loop-turns.md).

### Cycles and memory

    bench/read_scenarios.py cycles CLUSTER_DIRECTORY --rate 0

Eight nodes on 32 vCPUs create, read back and delete a million files of 1 KiB. This is one run. Builds, tests and other clusters shared the
machine and its disk, so the rates vary by a factor of 2 and could hide a small trend. Sizes are those 40 s after the deletion.

| Cycle | Start | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Created files/s |  | 14,393 | 11,066 | 15,671 | 13,829 | 13,101 | 18,189 | 10,610 | 15,393 | 17,997 | 22,342 |
| Deleted files/s |  | 22,038 | 18,340 | 16,264 | 17,626 | 22,915 | 22,997 | 12,471 | 21,389 | 20,211 | 25,683 |
| Node CPU time with polling, s |  | 1,244 | 1,502 | 1,554 | 1,530 | 1,454 | 1,052 | 1,670 | 1,379 | 1,165 | 1,090 |
| Median resident, MiB | 32 | 58 | 57 | 57 | 57 | 58 | 58 | 58 | 57 | 59 | 59 |
| Highest resident, MiB | 34 | 59 | 59 | 59 | 59 | 59 | 60 | 59 | 59 | 75 | 61 |

- Of 3,967 MiB, at most 8 KiB stay in use after each cycle.
- **Memory returns to 26 MiB above its start**, and does not grow with further cycles. A node returns free pages once it has been idle for 10 s.
- The kernel [keeps the inodes](../docs/reading.md#deleting) of files that another node has deleted: 20 million, in 16 GiB, after ten cycles.
  `wutong local down` then took 22 s to free them.

| Resident in one node after cycle 10 | MiB |
| --- | --- |
| Mapped program and libraries, as at the start | 25 |
| Allocated objects. In a heap profile of a smaller run, 16 MiB were the mount's bounded records of what the kernel caches. | 21 |
| Free space in their pages | 4 |
| [jemalloc's](161-two-heaps.md) metadata | 7 |

### Ten times the files

    bench/walks.py DIRECTORY --shapes flat --files 100000 1000000

Files of 1 KiB per second, on four nodes that are restarted before each walk; the host's page cache stays. The machine has 32 AMD EPYC
vCPUs, and ran the four [shapes](../bench/README.md#standard-cases) and one other cluster at the same time. `find` has the median and range of three runs,
`du` and `ls` one run. Memory is the walking node's peak, with the default budget of 1,024 MiB.

| Shape | Files | `find` | `du` | `ls -lR` | MiB in `find`; in `du` |
| --- | --- | --- | --- | --- | --- |
| `flat` | 100,000 | 409,222 (379,568–411,921) | 10,897 | 4,775 | 59; 223 |
| | 1,000,000 | 407,261 (383,853–419,329) | 12,143 | 5,209 | 101; 265 |
| `wide` | 30,000 | 309,016 (296,700–355,531) | See below | 5,101 | 43; 121 |
| | 300,000 | 261,206 (244,129–284,499) | See below | 5,076 | 74; 255 |
| `bushy` | 10,000 | 51,036 (45,717–59,210) | 9,849 | 4,711 | 36; 63 |
| | 100,000 | 56,747 (50,420–61,135) | 8,841 | 4,180 | 56; 216 |
| `deep` | 5,000 | 9,492 (9,327–11,899) | 5,089 | 2,486 | 40; 51 |
| | 50,000 | 9,584 (9,193–10,674) | 5,003 | 2,611 | 66; 187 |

`find` loses 15% in one wide directory, and `du` and `ls` about 10% in `bushy`.

The next figures are the median and range of three runs, with little other load on the machine.

    bench/walks.py DIRECTORY --shapes wide --files 30000 300000 --programs du
    bench/walks.py DIRECTORY --programs rm

| Program, shape | Files | Files/s | Peak, MiB |
| --- | --- | --- | --- |
| `du`, `wide` | 30,000 | 17,500 (17,295–18,992) | 138 |
| | 300,000 | 18,620 (17,172–20,966) | 278 |
| `wutong rm -r --rate 0`, `flat` | 100,000 | 27,140 (26,201–29,105) | 100 |
| | 1,000,000 | 24,466 (21,923–28,557) | 214 |

`rm` loses 10% in the median, which is within the spread of the runs.

## One large directory

48 four-core virtual machines with a `memory_budget` of 256 MiB fill one directory with 10 million files, as part of the
[growth measurement](../docs/scale.md). With no other load, they then create empty files for 4 s at a time, alternately in a directory
that starts with 100,000 entries and in the large one, after one run there to warm up. Every machine runs:

    bench/create_rate.py --start-at UNIX_TIME LARGE SMALL1 LARGE SMALL2 LARGE SMALL3 LARGE

| Entries | Run 1, files/s | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 100,000 to 166,000 | 15,700 | 15,800 | 16,600 |
| 10.1 to 10.2 million | 13,400 (86%) | 14,600 (93%) | 14,200 (85%) |

The target is 70%. The kernel serializes a mount's creates in one directory, and each waits for a round trip of 2 to 3 ms, so these
rates follow the latency and are not the directory's limit. No node exceeded 198 MiB of resident memory.

One machine listed all 10,236,769 entries in 194 s, beside other load, with a peak of 188 MiB in its node. No name appeared twice, and
the count equalled that of the creates. An earlier listing matched the first 9,708,385 names one by one. About 360,000 of the files were read
back, and `wutong fsck` was clean. `bench/large_directory.py` makes a similar comparison on one machine.
