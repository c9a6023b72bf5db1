# The final code on 400 and 600 machines

**Questions.** One machine cannot answer these: there, all nodes share 32 cores, a page cache and a loopback device, so the rate is the CPU time per file, and no node can lose power alone.

1. What are the rates of the burst and of the whole main job on 400 machines, in three alternating runs beside plain TCP? The last figures (1761) are of older code, and the main job had one run.
2. Does the rate grow in proportion from 50 to 600 machines? That was last measured for 0.1.0.
3. At peak load on 400 busy machines, does every acknowledged file survive a pause, a crash, an old disk, a slow writer, a snapshot, a rack's power loss, a restart of every node, and a power loss of all? How long do the others wait?

**Size.** 400 storage machines, because the brief's burst has 400 writers. 200 more are added only for the last row of question 2. Each script was rehearsed with 13 nodes on one machine.
