# Reproductions, outside suites and sick nodes on the final code

The program is commit abe4a50c, on eight cores of a noisy Xeon virtual machine with Linux 7.3. Most clusters were on a tmpfs, because a first attempt with twelve at a time helped to fill the disk.

## Outside suites

On three nodes, pjdfstest passes all 8,798 tests. fsx runs 300,000 operations without an error, as six processes on two mounts (`-N 50000`, seeds 18301 to 18306, files of up to 16 KiB, 256 KiB and 3 MB).
`fsck --data` is clean afterwards. Of the 48 acceptance checks, 47 passed beside the reproductions; the backfill of small files timed out while it wrote its files, and passed with less load.

## The 225 original reproductions

| Result | Count | Scripts |
| --- | --- | --- |
| Passed at once | 203 | |
| Exceeded a time limit at a load average of 190, and passed with less load | 6 | Concurrent writes (6.4 s against 6, then 2.9), the cost of an unlock (2.37 ms against 2, then 0.77), the short outage, the switch outage, hole punches, the stalled group |
| Their QEMU guest gave no result, and they passed at the next attempt | 3 | Small writes on Debian's kernel, the old directory on Linux 6.1, the automount. The first failure is untraced. |
| Show a [known issue](../docs/known-issues.md) | 8 | The offset after an append, K15 with two old disks, K18 with an unavailable log, K21, K26, K29's `flock`, the second stalled caller, the overlay's upper directory |
| Their setup contradicts a later decision | 5 | Below |

| Obsolete setup | Instead |
| --- | --- |
| An upgrade from 0.2.0 node by node | It passes from 0.2.1. |
| A mount without root | The node refuses, as intended. |
| A rolled-back controller without `trust-disk`; a stop without `--force` that must lose files; `node wait` with two of three domains | The copies in `tests/reproductions` pass. |

The list of an NFS gateway's complete files, also a known issue, failed in one of three runs, on ff0a7b65. The script of 400 writers was not run.

## One sick node among 22

Four cores, 8 publishes a second on each node, one run of 20 s for each fault. The figures are of the healthy nodes.

| Fault | Demoted after, s | p99 from 5 s on, times normal | Longest publish, s |
| --- | --- | --- | --- |
| Starved | 3.2 | 0.9 | 0.45 |
| Slow disk | 1.4 | 0.9 | 0.49 |
| Packet loss | 2.8 | 1.0 | 0.13 |
| Delay | 2.6 | 1.3 | 0.99 |
| Delayed client | 2.2 | 1.0 | 0.55 |
| A stop beside a paused client | | 1.0 | 0.06 |
| Starved active controller | 3.5 | 1.0 | 0.45 |
| Paused storage node | | 1.0 | 3.504 |
| Paused active controller | | 1.3 | 3.487 |

With two such clusters on the same cores, the starved controller took over 1 s in 2 of 4 runs ([1830](1830-false-demotions-under-saturated-links.md)).
