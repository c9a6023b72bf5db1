# A resync starved a reader that started after it

**Found by** independent, model-run testing. On disks of 50 MiB/s, a synchronous reader that started during a resync had 32 times its latency until the end. One that paused 40 ms between reads had 29 times.

**Cause.** The throttle started only after 10 completed foreground requests in 500 ms. Behind the megabytes of an unthrottled resync, a synchronous client cannot complete that many.

**Fix.** Every foreground request limits background requests to one small one at a time, from its start until 1 s after its end.

The count still decides whether the share and the rate apply. An infrequent read waits for one background request at any share, so a share of 26% would gain it little and make the copy three times slower.
The rate limiter mistakes busy cores for a quota, so below the count it applies only after stalls with a quota's period. Without that exception, reads of a quota disk would wait for the next period.

| Real nodes, one run each | Median before (the tester's runs) | Median after | p99 after |
| --- | --- | --- | --- |
| The reader starts during the resync | 32x to 34x | 1.0x | 1.1x |
| The reader pauses 40 ms | 29x | 1.0x | 1.6x |

**Tests.** `BackgroundThrottleTest.BoundsLatencyOfReaderThatStartsDuringCopy` and `BoundsLatencyOfInfrequentReads`. The first version of the former passed without the fix: with one target, the simulated
source has only 1 MiB queued, behind which a reader without pauses still reaches the count.

**Cost.** Beside 1 to 20 foreground requests a second, a copy no longer has a deep queue: 38 MiB/s instead of 49 on the simulated disk. A device that needs deep queues loses far more: in independent, model-run testing
with a latency of 2 ms and 2 to 10 reads a second, 530 MiB took over 25 s instead of 2.6 s. The request size stays at 32 KiB there, because it cannot tell latency from transfer time. That is open.
A request after more than 1 s without any still waits once behind the full queue.
