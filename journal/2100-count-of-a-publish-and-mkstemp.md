# A count of a publish's calls, and what it found for `mkstemp`

**Problem.** On 430 machines, a publish with its remote open made 13.6 remote calls. No test counted them, and only `NAME.part` had been measured.

**The guard.** `PublishCostTest` has 64 simulated nodes with four threads each, and counts for 2 s while the load runs. It gave 13.0 for `NAME.part`, so it reproduces the large cluster.
With 8 writers among 44 real nodes and two directories, the count was only 10.3, because few masters share many calls.

| Remote calls per publish | At the start | This entry | [Home writes and releases](2101-lock-calls-carry-home-writes.md) | Own inodes once a second | [Hints](2102-hints-for-readers.md) |
| --- | --- | --- | --- | --- | --- |
| `NAME.part` | 13.03 | 12.96 | 8.91 | 8.71 | 7.72 |
| `.NAME.XXXXXX` | 13.00 | | 8.91 | 8.73 | 7.71 |
| `mkstemp` | 18.76 | 13.05 | 8.95 | 8.71 | 7.81 |
| From another directory | 20.61 | 13.89 | | 8.94 | 8.95 |
| `NAME.tmp.PID`, without `O_EXCL` | 12.03 | | 7.90 | 7.73 | 6.76 |
| No rename | 8.24 | 8.22 | 6.16 | 6.00 | 6.02 |

Real processes agree. These are 44 nodes on one machine, of which 8 publish up to 40 files a second into two directories, in one run each. Each count includes about 0.3 heartbeats.

| Remote calls per publish | `NAME.part` | `mkstemp` | `.NAME.XXXXXX` | `NAME.tmp.PID` | No rename | `NAME.part`, 4 KiB |
| --- | --- | --- | --- | --- | --- | --- |
| At the start, 64 KiB | 10.3 | 17.0 | 10.5 | 9.8 | 6.8 | 11.1 |
| After entry 2102, with other changes of the same day | 7.7 | 7.8 | 7.7 | 6.9 | 5.6 | 7.7 |

A frame of 1 MiB took 13.8 calls at 5 a second, with 2.2 heartbeats. One of 32 MiB took about 170 besides heartbeats, of which 113 write or read blocks and 32 survey the space of the 1 GiB disks.

**What it found.** A `close` releases a new file's bucket for readers unless a rename is predicted, and only a predictable *target* counted as a prediction.
After `mkstemp`, the rename therefore staged the temporary bucket twice, read it and locked it again: 5.7 calls more, on the caller's path. A rename from another directory did the same.

**Fix.** `RenamePredictor` keeps a second credit, for renames with any target. Its cost: after a rename of an old file, the next two new files that keep their names get no early release, so a reader of theirs waits one more round trip.

**Limits of the test.** Its 5 s are shorter than the timers of entry 2101. The figures for 200 nodes in that entry include them.
