# A resync was slow beside a few reads, on disks with a high latency

**Found by** independent, model-run testing of [entry 2031](2031-resync-starved-late-reader.md)'s fix: with 2 ms of latency and 2 to 10 reads a second, 530 MiB took over 25 s instead of 2.6 s.

**Cause.** Any foreground request limits a copy to one request at a time. A request that took over 0.4 ms kept the size of 32 KiB, although on such a disk nearly all of that time delays nobody.

**Fix.** `TransferTimeSizer` takes the shortest of 8 requests at one size and at its double. The difference gives the transfer time, and the rest is latency.
The size doubles, up to 512 KiB, while the transfer takes at most a fifth of the latency. It measures again every 10 s.

| Simulated disks with 2 ms, a reader that pauses 100 ms | Without reads | Before | After | Read p99 after |
| --- | --- | --- | --- | --- |
| Unlimited bandwidth | 388 MiB/s | Not run | 219 MiB/s | 1.00x |
| 1,000 MiB/s | 346 MiB/s | 14.6 MiB/s | 104 MiB/s | 1.00x |
| 400 MiB/s | 246 MiB/s | Not run | 52 MiB/s | 1.07x |

On four real nodes, with 2 ms on both source disks and 10 reads a second, a resync took 1.6 s instead of 15.2 s (one run each, on a busy machine). The longest read took 12 ms in both.

**What failed.**

- The first version also grew requests on disks with a low latency and a quota, and a repair's read p99 rose 36x. It now leaves requests under 0.4 ms to the old rule.
- On disks with 2 ms *and* a quota, the faster copy reached the quota, and the read p99 rose 6x to 17x. A stall had to last 20 typical requests, which is 40 ms there. The rate limiter now subtracts the measured latency first.

**Tests.** `BackgroundThrottleTest.GrowsRequestsOnDisksWithHighLatency` fails without the sizer, and `StaysWithinBandwidthQuotaOfDisksWithHighLatency` without the subtraction.

**Cost.** Every 10 s, 8 requests have twice the right size. A repair on a disk with 2 ms and a quota now reaches that quota, as on other quota disks, and is two to three times faster.
In two of five such simulated repairs, of 6 and 14 s, the stalls until it was recognized raised the read p99 from 2.2 ms to 13 and 30 ms. No resync of those five loads did.
