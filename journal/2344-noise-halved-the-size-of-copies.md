# Noise halved the size of a copy's requests

**Found by** `BackgroundThrottleTest.GrowsRequestsOnDisksWithHighLatency`, when the simulation's random sequence changed. It failed with 3 of 16 seeds: a resync ran at 56 instead of 105 MiB/s.

**Cause.** [`TransferTimeSizer`](2240-copy-on-disks-with-latency.md) doubled the difference between two adjacent sizes, and with it their noise. One sample that was 90 µs late made 256 KiB look too large for 10 s.

**Fix.** Each size is compared with the smallest one of the measurement. All of 32 seeds then reach 104 MiB/s. A later measurement starts from half of the size, and so has the old noise. Real disks were not measured.

**Cost.** None: the measurement makes the same requests.
