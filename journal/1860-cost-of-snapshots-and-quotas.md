# What snapshots, quotas and the surviving mount cost

**Problem.** The limits were 5% of the publish rate for 24 snapshots, 3% for a quota, and nothing for the mount that survives a crash. Earlier runs on a loaded machine had drifted by more than that.

**Method.** `bench/feature_costs.py` at 61d5c474, on a separate machine with 32 EPYC vCPUs and Linux 6.18: 16 nodes, `end-to-end` for 6 s from the standalone load generator, a new cluster for each run, in shuffled order.
There were three rounds of two runs. In the first two, the vCPUs waited 1,005 s and 1,493 s for the host, and in the third 150 s.

| Files/s | Round 1 | Round 2 | Round 3 | CPU µs per file, round 3 |
| --- | --- | --- | --- | --- |
| Default | 611, 2,619 | 786, 931 | 4,544, 4,609 | 3,600, 3,604 |
| `crash_timeout_seconds = 0` | 850, 2,542 | 1,124, 726 | 4,615, 4,203 | 3,584, 3,905 |
| 24 snapshots | 844, 2,460 | 1,205, 668 | 4,496, 4,583 | 3,673, 3,635 |
| The 24th during the run | 2,592, 2,937 | 791, 773 | 4,343, 4,459 | 3,765, 3,715 |
| A quota | 2,285, 2,547 | 4,740, 726 | 4,528, 4,633 | 3,627, 3,560 |

Only round 3 says anything: snapshots cost 0.8%, 3.8% with a new one, and the quota and the crash timeout nothing measurable. That is two runs each, not three.
Snapshots that all precede the run share no block with its new directories, so they are the easy case; hence the variant with a new one. In 6 s, a quota is counted only once or twice.

With `--busy`, one run in each round, the rates were 650, 645 and 908 by default; 1,133, 646 and 3,706 without the crash timeout; 1,132, 411 and 2,849 with snapshots; and 495, 456 and 1,045 with a quota.
Snapshots cannot triple a rate, so these show two modes of a busy machine, and no cost.

## The commands

`bench/walks.py` on the same machine, with four nodes that restart before each command.

| Command | Runs | Aim |
| --- | --- | --- |
| `du`, a million files | 82.2, 82.9, 82.7 s | |
| `wutong du` | 3.5, 4.3 s. My timeout ended the first round before it. | 20 times as fast: 23.7 and 19.3, so one run missed it |
| `snapshot diff`, 50 of 200,000 | 0.086, 0.117, 0.096 s | 1.25 s |
| `wutong rm -r`, 200,000 | 28,862, 27,453, 25,220 files/s | |
| `find` and `wutong rm --stdin` | 16,824, 20,262, 17,594 files/s | As fast as a tree: missed, at 0.64 |

With a list that exists already, 30,000 files on four cores of a loaded machine went at 17,545 to 19,049 files/s, against 19,514 to 21,996 as a tree: 0.86. So most of the gap is `find`.
The command also resolves up to 200,000 paths before its first unlink, whereas a tree's listing overlaps with its unlinks. I did not try to overlap them.
