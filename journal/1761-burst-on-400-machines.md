# The burst on 400 machines, after the redesign of directory times

**Question.** 400 nodes on one 32-core machine publish 9,400 files/s into one directory, against 15,000 for 0.1.0. There, all nodes share the cores, so the rate
is the CPU time per file. On separate machines it is the latency of the busiest node, and 0.2.1 had a sixth of 0.1.0's rate where one machine showed half.
Has the redesign (1320, 1421) removed that loss, and what bounds the rate now? One machine cannot answer, and neither can fewer than 400: the cause grew with the square of the nodes.

**Method.** 400 one-core virtual machines in ten failure domains, and three diskless four-core controllers. Both releases run on the same machines, in turn, with default settings.
