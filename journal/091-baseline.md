# The baseline

The tag `baseline` is commit `4dcd1388f452`, the first version that ran the whole suite. Its default is whole-directory
locks. Later versions are measured against it.

**Method.** A virtual machine with 32 AMD EPYC vCPUs, Linux 6.18 and one virtio disk, with no other load of its own.
`wutong bench suite MOUNTS --seconds 4` (shorter than the defaults) on 16 nodes, in the order baseline, current, CephFS, each
on a new cluster. "Current" is the version with per-name locks and the tuning of [090](090-publish-path.md). CephFS ran with
`--fsync`; its third run did not fit in the time limit. No run had an error or a wrong answer. The host was shared, and the
vCPUs waited for it most in the first run of "current", which is the minimum of nearly every range.

| Median (range) | Baseline, 3 runs | Current, 3 runs | Gain | CephFS, 2 runs |
| --- | --- | --- | --- | --- |
| `hot-directory`, files/s | 519 (419–556) | 16,695 (8,933–23,098) | 32 | 841, 1,184 |
| its p99, ms | 236 (190–299) | 11.4 (9.35–27.6) | 21 | 126, 106 |
| its read-backs/s | 33,825 (17,898–37,783) | 34,682 (24,966–36,751) | 1.0 | 1,367, 2,122 |
| its unlinks/s | 272 (268–387) | 4,907 (4,115–7,389) | 18 | 474, 465 |
| `shots`, files/s | 833 (558–860) | 5,454 (4,742–8,535) | 6.5 | 409, 345 |
| `frames`, files/s | 651 (566–844) | 3,089 (3,080–3,772) | 4.7 | 990, 821 |
| `single-task`, files/s | 680 (657–718) | 1,277 (999–1,401) | 1.9 | 81, 71 |
| `handoff`, steps/s | 596 (569–776) | 5,820 (5,275–6,169) | 9.8 | 321, 344 |
| `assets`, loads/s | 19,943 (19,368–29,450) | 53,173 (40,306–62,944) | 2.7 | 2,606, 2,545 |
| `stream` write, MiB/s | 1,122 (1,062–1,143) | 1,525 (1,525–1,883) | 1.4 | 1,026, 1,117 |
| `stream` read, MiB/s | 1,801 (1,757–2,208) | 3,185 (2,843–3,320) | 1.8 | 1,199, 1,714 |
| Shared read, MiB/s | 2,414 (2,271–2,647) | 4,755 (2,901–7,261) | 2.0 | 2,046, 2,652 |

The gains include the pre-writing of new disk files, which the baseline lacks. The baseline's read-backs are of about 2,000
files, the current version's of 35,000 to 90,000.

**One directory, more nodes.** `hot-directory --seconds 4`, with `--keep` at 64 and 400 nodes, where each figure is one run.

| Nodes | Baseline, files/s | p99 | First publish, p50 / p99 / max | Current, files/s | p99 | First publish, p50 / p99 / max |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 519 | 236 ms | | 16,695 | 11 ms | |
| 64 | 306 | 1,223 ms | 461 / 903 / 923 ms | 15,577 | 45 ms | 72 / 153 / 170 ms |
| 400 | 308 | 6,207 ms | 3,171 / 6,207 / 6,343 ms | 14,742 | 356 ms | 319 / 586 / 743 ms |

With one lock, the directory moves between nodes about 80 times a second, and each holder serves its four threads. Latency
therefore grows with the node count, and the rate stays below half of one thread's alone (680 files/s).

MooseFS was measured later, on another instance of the machine, beside a later version: see
[entry 1801](1801-one-machine-figures-of-earlier-releases.md).
