# A repair almost stopped on a disk that was never idle

**Found by** independent, model-run testing. Beside eight synchronous readers, or three writers of small files, a repair copied 1.2 to 2.0 MiB/s from two disks.

**Cause.** Each background request waited up to 200 ms for an idle disk. That wait was meant to use up the credit of the share, but it began at the later of the share's and the rate
limiter's start time, and the latter lags by 40 ms at most. So every request waited anew. The simulated tests had only Poisson arrivals at up to 60% load, where the disk is soon idle.

Two more causes would have held the rate far below the minimum share, even without that wait:

- A request was charged its whole duration, which on a busy disk is mostly the foreground queue ahead of it.
- One request of 128 KiB at a time gets a ninth of a disk that has eight such reads queued, whatever its share.

**Fix.** The throttle keeps the time at which requests fall behind the *minimum* share, and waits for an idle disk only until then, or until the rate limiter's credit is half used.
A request is charged its part of the bytes that were in progress at its start. Its size grows with the recent foreground queue, up to 1 MiB.

| Option | Result |
| --- | --- |
| Skip the wait, and change nothing else | Computed: 1.4 to 4.5 MiB/s of 50 behind four reads. Not built. |
| Several concurrent requests when behind | The same limit of 1 MiB in the queue, but the charges arrive after several starts. Not built. |
| Weigh the queue by requests, not bytes | A hundred writers in one group commit would count as a hundred disk requests. Not built. |
| Larger requests | Chosen. |

The first version repaired at only 11.4 MiB/s onto a busy target. A whole block then fitted one request, so the store's journal write and flush held the throttle while they waited in the queue too.
Such a target now always paces the data alone, which gives 17.2 MiB/s.

| Real nodes, two busy disks, one run each | Before (the tester's runs) | After |
| --- | --- | --- |
| 8 readers, disks of 50 MiB/s | 1.4 MiB/s | 19.5 MiB/s |
| 8 writers of 2 KiB files, disk writes of 2 ms | 1.2 MiB/s | 34.3 MiB/s |

**Test.** `BackgroundThrottleTest.KeepsMinimumShareOfDiskThatIsNeverIdle`. Without the fix, the copy of 256 MiB beside eight readers does not end within 10 simulated minutes.

**Cost.** Clients that saturate a disk now give up the minimum share: their p99 grows 1.2x to 1.5x in a resync, and 1.9x to 2.1x in a repair. With Poisson arrivals, the ratios changed by at most 0.04.
