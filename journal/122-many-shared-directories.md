# The master of many directories

**Problem.** 600 machines in 32 directories published 410 files/s, and connection set-up was blamed. Plain TCP with the same
pattern runs at 100,000/s in its first second, so the network was not the cause. At 100 machines, the node that had created the
directories received 18,200 lock calls in one run, five times as many as any other. It mastered all 32 locks, and each holder
asked once a second for a better mode, or released an idle IX and took it again.

**Changes.** The quiet period is 1 s for every 24 writers. Upgrade requests wait to share a call. With 32 or more storage nodes, a
node's directories rotate over 32 random groups. They were measured together, on 100 machines for 4 s:

| | Files/s | p99, ms |
| --- | --- | --- |
| Before | 13,507, 13,160, 14,234 | 194, 252, 190 |
| With 120 and 121 | 14,910, 15,390, 16,600 | 182, 170, 134 |
| With these too, run afterwards | 19,566, 19,149, 18,983 | 87, 89, 87 |

At 600 machines the rate is 38,800 from cold and 77,500 once connected. The price: a directory that 600 nodes wrote stays uncacheable for
25 to 50 s, and `mkdir` in a large cluster costs a round trip.

**What followed.** When such a directory became cacheable again, all its readers scanned its 600 time blocks at once, and every path
walk through it waited: 21 s at 600 machines, with 1 GiB on the master. The first fix, a scan without data, changed nothing visible: 400
machines then stalled for 8.8 s, with 400 MiB. The sizes fit 8 threads per node, each with a scan of its own, at 350 bytes a row.

| 24 simulated nodes with 8 readers each | Scans at the master |
| --- | --- |
| Before | 192 |
| One load per node | 24 |
| And equal waiting scans share one | 6 |

200 idle processes on one machine with one reader each had not shown the stall. The fix has not run on hundreds of machines.
