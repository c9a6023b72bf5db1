# The CPU time of a kill and return

**Problem.** Among 100 nodes, a kill and return costs 1.5 times the CPU time of 0.2.0 ([1422](1422-work-per-epoch-and-per-close.md)). The target is no more than 0.2.0. **It is missed.**

CPU seconds of 97 nodes above their idle rate, as the mean of three nodes in turn. Three alternating runs on four cores of a loaded machine. The variants are in the commit "Prototype a tag for orphans, and cheaper first publishes and epochs".

| Variant | Runs |
| --- | --- |
| 0.2.0 | 0.72; 0.69; 0.68 |
| Now | 1.05; 1.08; 1.76 |
| A snapshot on the data disk after 256 KiB of deltas instead of 32 KiB | 1.07; 1.13; 1.51 |
| No map on the data disks, which is unsafe | 0.77; 0.81; 0.78 |

Three quarters of the excess is one durable write per storage node and epoch, of about 0.3 ms. It stays: without it, an acknowledged write can depend on an epoch that no disk has.

**Wrong guesses.** Rarer snapshots gain nothing. `GroupSelector::SummarizeDisks` is linear in the disks, but had no sample in the profile of these events, during which no node writes.
