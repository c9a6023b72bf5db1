# Attributes of a file whose create is not durable yet

**Problem.** `tar -x` and `cp -a` set the times and then the mode of each file before they close it: two flushes per file.
Journal 057 rejected deferring these to `close`, because a crash could leave the file without a change that had returned.

**Choice.** A change returns at once only if it lands in the same log record as the create, which is unsent for 50 ms. No state
then has the file without the change. Otherwise it waits as before. After a fence the create is repeated with the changed
attributes, and the restored writes keep an explicit modification time.

Seconds for 1,000 files, three alternating runs of `bench/tools.py` on an idle 32-core machine:

| Program | Records per file | Before | After |
| --- | --- | --- | --- |
| `tar -x` | 2.19 to 1.19 | 1.43, 1.50, 1.19 | 1.34, 1.06, 1.12 |
| `cp -a` | 2.26 to 1.26 | 1.25, 1.43, 1.15 | 1.21, 1.12, 1.13 |
| `rsync -a` | 4.24, unchanged | 2.81, 3.03, 2.69 | 3.10, 2.74, 3.03 |
| `git clone` | 1.16, unchanged | 1.18, 1.10, 0.98 | 1.11, 1.26, 1.14 |

The peers' idle servers ran beside the "after" runs only, and the ranges overlap. Single runs on an 8-core machine gave 1.40 to
1.11 for `tar` and 1.25 to 0.94 for `cp`.

**Wrong guess.** Halving the flushes was expected to nearly halve the time. A flush is 0.33 ms there, but each of `tar`'s ten FUSE
requests costs 0.05 ms, and the node is idle for 75% of the time: the rest is wake-ups.

**Not done.** `rsync` sets attributes after its `close`, when the file is durable, so P6 requires each flush. Nine of its requests
per file are lookups, since names in a directory that has just changed get no timeout; journal 041 says why.
