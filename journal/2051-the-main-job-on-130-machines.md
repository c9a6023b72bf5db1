# The main job on 130 machines

**Question.** The changes of entries 2100 to 2199 were chosen by counts of calls and round trips. Do they shorten the main job and the burst on separate one-core machines, and where does the time go then?
One machine cannot tell: its nodes share 32 cores, a packet costs almost nothing, and saturated runs vary by 2.5 times.

**Size.** 130 storage machines, the fewest at which every mode of a large cluster runs: a shared directory gets its 64 stripes from 128 nodes. The scripts were rehearsed with seven nodes on one machine.
