# Checks and timings of releases 0.1 and 0.2

The manual describes only the present, so these results have moved here.

## Outside test suites

At commit a09285a, on three nodes and
Linux 7.3, pjdfstest passes all 8,798 tests. fsx runs 300,000 operations without an error, as six
processes on two mounts (`-N 50000`, seeds 11811 to 11816), each with its own file of up to 16 KiB, 256 KiB or 3 MB.
`wutong fsck --data` is clean afterwards.

## Simulation

At commit 0fefd7f, 15 of the 20,000 seeds from 200,200,000 on fail; see the [known issues](../docs/known-issues.md).
At commit 294ba3c, 20 of the 1,418 seeds from 300,001,000 on fail, nearly all with stalls or `ENOSPC` on full disks.

## Speed of everyday programs

`DURABLE=0 bench/tools.py --peer moosefs --peer cephfs --build-target ''` at commit d13a27e, in seconds: the
median and range of three runs on an idle 32-core virtual machine (AMD EPYC). Each system
has three servers. The tree has 1,000 files of 16 KB on average. Wutong makes every close, rename and
attribute change durable on two nodes. The others do not promise that.

| Program | Local ext4 | Wutong | MooseFS | CephFS |
| --- | --- | --- | --- | --- |
| `git clone` | 0.10 (0.08–0.10) | 1.24 (1.09–1.28) | 3.3 (3.1–3.3) | 5.0 (4.8–5.6) |
| `git status` on another node | 0.07 (0.07–0.07) | 0.27 (0.15–0.40) | 1.48 (1.43–1.55) | 4.5 (4.3–4.9) |
| `rsync -a` | 0.18 (0.15–0.18) | 2.8 (2.7–3.0) | 5.9 (5.6–5.9) | 10.0 (9.3–10.8) |
| `cp -a` | 0.06 (0.06–0.09) | 1.03 (0.99–1.11) | 2.9 (2.8–2.9) | 5.6 (5.4–5.9) |
| `tar -x` | 0.06 (0.06–0.07) | 1.04 (1.03–1.14) | 3.0 (3.0–3.3) | 5.4 (5.4–5.7) |
| `diff -r` on another node | 0.03 (0.03–0.03) | 0.26 (0.24–0.31) | 1.57 (1.42–1.64) | 5.5 (5.0–5.9) |
| `rm -r` | 0.03 (0.03–0.04) | 0.59 (0.58–0.67) | 0.45 (0.43–0.46) | 3.3 (2.9–3.4) |
| SQLite, 50 commits from each of two nodes | 0.14 (0.14–0.26) | 0.46 (0.43–0.47) | 1.09; two runs failed | All runs failed |
| `maketx` | 0.57 (0.56–0.58) | 0.70 (0.65–0.78) | 1.06 (1.05–1.15) | 1.50 (1.02–1.58) |
| Import of 100 modules that another node has just written | 0.04 (0.04–0.05) | 0.15 (0.12–0.17) | 0.61 (0.59–0.63) | 1.51 (1.41–1.83) |
| Copy, configure and build this project on all cores; one run | 76 | 80 | 105 | 247 |

The build is the default of `--build-target`, and ran on another instance of the machine, beside light load. The causes of the
peers' SQLite failures were not examined.

These programs make one call at a time, so the gap to local disk is latency. On an 8-core virtual machine,
a flush on two nodes takes about 0.33 ms and a request from the kernel 0.05 ms, and during `tar` the node's
event loop is idle for three quarters of the time. The floor below counts only the flushes.

| Per file | Flushes | Requests | Floor that P1 and P6 set | Measured |
| --- | --- | --- | --- | --- |
| `git clone` | 1.2 | 9.5 | 0.4 ms | 1.2 ms |
| `tar -x` | 1.2 | 10 | 0.4 ms | 1.0 ms |
| `cp -a` | 1.3 | 6.5 | 0.4 ms | 1.0 ms |
| `rsync -a`: `close`, `utimensat`, `chmod`, `rename` | 4.2 | 19 | 1.4 ms | 2.8 ms |

## The campaign

The campaign made 634,840 calls under all 18 kinds of fault on one machine, without a violation. Four virtual machines lost power
together, twice, while they published by rename and with `O_SYNC`: all 3,081 acknowledged files were whole, and `fsck --data` was clean.

The stalls below are those of release 0.1.0; [failover](../docs/failover.md) has the present ones after a crash.
Neither of these runs had a violation, and each ended with health `ok` and a clean `fsck --data`. A stall is the longest
operation on any node that the fault did not hit. Both used Linux 7.3 and default settings, except `disk_prewrite_size=0`.
The run on separate machines used an earlier version, and no flushes, mappings, file locks, extended attributes or followers.

| | One machine | Separate machines |
| --- | --- | --- |
| Setup | 6 nodes on a 32-core virtual machine with a load average of about 27; commit ea99155, seed 1355910048 | 8 virtual machines of 2 cores, tunnelled network; clock tolerance 50 ms |
| Operations, faults | 938,094 and 21 | 473,585 and 11 |
| Stall: one node killed (separate machines: power loss) | 3.2 to 3.4 s | 3.2 s; the active controller, 3.3 s |
| Stall: one node paused | 2.6 s for a pause of 2.8 s | 3.2 s; the active controller, 3.4 s |
| Stall: one node cut off, in one or both directions | 3.3 to 3.5 s | 3.2 to 3.3 s |
| Stall: one node restarted with an empty or old disk | 3.2 to 3.4 s | |
| Stall: orderly stop | 0.3 s | |
| Stall: one disk limited to 10 operations a second | | 3.8 s |
| Stall: one link cut | 4.0 s | |
| Stall: several nodes lost or cut off | Up to 10.3 s; some blocks wait for their return | Up to 8.4 s |
| All nodes lost at once | `SIGKILL`: nothing acknowledged was lost | Power loss, twice: nothing acknowledged was lost |

At commit d13a27e, every [stress loop](../docs/testing.md#stress-loops) passes with `WUTONG_STRESS_SECONDS=5`.
A mount by a user other than root is untested. [posix.md](../docs/posix.md#tests) has the results of pjdfstest and fsx.
