# Placement by bytes

**Problem.** Targets were chosen by replica count. Disks of 256, 256, 256 and 768 MiB gave `ENOSPC` at 65% of `df`, a drain filled the other
disks, and a repair could pick a full disk and wait there for ever. Each join also added 16 groups, so seven re-images of 600
machines under new names would have used up the ids.

## What to level

| Measure | Fault |
| --- | --- |
| Replica count, weighted by capacity, as in CRUSH | A node writes to its own groups, so their sizes differ with the nodes' work. |
| Used bytes | Says nothing in an empty cluster, which is when moves are free. |
| Counts while the cluster is empty, bytes later | Two rules that undo each other's moves in between. |
| Bytes plus an equal share of the free space for each group | Chosen. It is the first measure when empty and the second when full, and each move lowers one sum of squares, so moves end. |

Only the last was built. Its tolerance shrinks from 37 points to 2 as the cluster fills, because writers steer to emptier groups at no cost, and a farm
deletes each night what it wrote. In the model, with group growth rates that differ fivefold and writers that do not steer, 32 equal disks
copy nothing up to 30% full, and under 10% of their capacity up to 90%.

A copy is planned only into space that is free now. Counting space that other moves will free was rejected on paper: two full disks can each wait
for the other's outgoing move.

## Results

The model drew 1,500 clusters of 3 to 21 nodes, with 1 to 4 disks of 1 to 16 TiB, racks, and 2 or 3 replicas. Each could be filled to at least 90% of `df`. After the
loss of a disk or a node, each became healthy whenever the data was at most 95% of the remaining usable space. The simulation ran 200 further seeds with real
stores; 38 lacked space, reported it, and healed when disks were added.

One fault appeared in 5,000 seeds of the general campaign: an unused disk id was encoded as 100% full, so for a second after `disk add` reused it, writers got `ENOSPC`.

## What placement cannot fix

Ten equal disks at 70% still kept two groups degraded after the planner was done, because all of a node's small files were in one group of 35% of a disk. No
disk had room for it, and none could be given room. Splitting a group would change block numbers, which name their group. The file system now
spreads small files instead. Such groups from format 1 remain until their files are deleted, and `status` reports the missing space.

## Group ids

Reusing the ids of drained groups would need their blocks to be renumbered too. Instead the count follows the most disks that were ever online together, and a
new disk adopts groups. 600 re-images of 20 nodes, each under a new name, leave 320 groups.
