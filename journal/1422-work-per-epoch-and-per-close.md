# No work per epoch or per close in the size of the map

**Problem.** Each storage node copied, encoded and compressed the whole map in every epoch: 13 ms at 600 nodes. A kill and return among 100 nodes took 4.6 times the CPU time of 0.2.0.
A `close` that spanned a failure numbered all failure domains once for each changed group.

| Option for the map on a data disk | Verdict |
| --- | --- |
| Save it after the epoch is in use | No: an acknowledged write could depend on an epoch that no disk has. |
| One block per delta | On paper: a gap or a damaged block would silently give an older map. |
| One block with all deltas since the snapshot, which the next snapshot deletes in the same write | Chosen. Damage fails the whole copy, as before. |

The deltas wait for their snapshot's write. Otherwise a crash could keep the new deltas with the old snapshot, and lose epochs that the node had used.
Controllers still save the whole map, because they wait for their system disks.

CPU seconds of 97 nodes for a kill and return, on four cores of a loaded machine, for three nodes in turn. They are not alternating runs on a quiet machine.

| 0.2.0 | With deltas |
| --- | --- |
| 1.39; 0.95; 0.65 | 1.93; 1.60; 1.61, and later 1.89; 1.34; 1.20 |

So the target, no more than 0.2.0, is missed by about half. In a profile of six such events, handshakes took 0.13 s of each, snapshots on the system disks 0.09 s, and the remaining snapshots on data disks and controllers 0.06 s.
The system disk now gets a snapshot when its deltas reach the snapshot's size instead of a quarter; that was not measured.

A `close` now reads no other group while its node has kept the file's lock. Otherwise it makes one pass over the groups, and numbers the domains at most once, only if a group has three replicas. That was not measured.
