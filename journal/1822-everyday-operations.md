# Everyday operations, and streams, on the final code

## Exclusive locks ahead of `chmod -R`

In single runs on a loaded machine, the worst ratio among the changes was `chmod -R`: half the speed of MooseFS with syncing, followed by `cp -al` at 0.8.
On 1,000 files that two peers had read, `chmod -R` took 1,464 ms, and 439 ms when repeated. So two thirds were the revocations of the peers' locks, one file at a time.

The prefetcher already counts consecutive files that are looked up and opened. It now counts those that are updated too, and requests X for as many further files, up to 8.
A window of 128, as for unlinks, was rejected on paper: `chmod` of a few frames would make the writers of many others commit.
In the simulation, with round trips of 1 ms, 200 such updates took 468 ms, and 305 ms without a peer's lock. They now take under 345 ms.
