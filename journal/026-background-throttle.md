# Scheduling background I/O

The goal is a foreground p99 within 1.25x at 20% of the idle resync rate. At that rate far more than
1% of the foreground requests meet a background request, so a rate limit alone cannot meet it: the
size of each request sets the p99. A byte rate also needs the idle rate, which a node under constant
load never observes. So the controller sets a request size and a share of disk time.

All figures are from simulated 50 MiB/s disks, as in `docs/replication.md`.

| Step | Foreground p99 | What it showed |
| --- | --- | --- |
| No throttle | 15.0x at the source, 8.3x at the target | |
| The source reads in slices; the target writes whole blocks | 1.10x to 1.23x at the source, 3.1x at the target | A 1 MiB write holds the disk for 20 ms. |
| The store writes the target's blocks piece by piece | Up to 1.27x | After 20 ms without an idle moment, requests started inside busy periods. |
| Unused disk time stays available for 200 ms | Up to 1.24x; 1.28x with the minimum share lowered from 30% to 26% | Noise in single windows kept raising the request size. |
| The size grows only after six windows on target | 1.04x to 1.15x, at 22% to 27% of the idle rate | Chosen. |

The baseline comes from windows without background requests. During a long resync the node pauses
for one window, at most 0.6 s, every 20 s to measure it again.

Not measured: real disks. An SSD reaches its bandwidth only with deep queues, so one 32 KiB request
at a time may give less than 20% of its idle rate.
