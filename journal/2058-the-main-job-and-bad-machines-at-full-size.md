# The main job and bad machines at full size

**Questions** that one machine cannot answer, because its nodes share cores and its packets cost almost nothing:

1. How far from the limit are the main job and the burst on over 400 machines, beside 0.3.0, and where does the time go? [Entry 2051](2051-the-main-job-on-130-machines.md) has only 130 machines and two runs.
2. While an eighth of the machines lose a changing quarter of their links, do the others keep half of 10 publishes a second each, without a stall of 6 s or a fence?
3. Does the bound of 6 s hold at peak load for each [single fault](../docs/scale.md#faults-at-peak-load)?

**Size.** The targets name at least 400 machines. 410 leave a margin for machines whose links are broken at their start. The scripts were rehearsed with 12 nodes on one machine.
