# Storage nodes witness write counters

**Problem.** If etcd and both replicas of a group were restored to a state of the last 10 minutes, no surviving map had a later write counter, and files were lost with health `ok`.

| Option | Result |
| --- | --- |
| An epoch every few seconds | Every node saves each epoch on every data disk. |
| Each answer to a storage node's heartbeat carries 16 counters, which it saves every 5 s and offers when it joins | Chosen. At 600 disks that is about 250 bytes per answer, and a file of 10 KB. |
| For a witness that arrives after the merge, report `MAP_DIVERGED` | It would also stop a cluster whose one old disk was merged with a current one. |
| Store the range of values that each disk skipped when it was opened. A witnessed value in it fences the disk's node, which rejoins with an old disk. | Chosen. One old disk resyncs, and two make their groups lost, as with an early witness. |

Workstations are no witnesses, and a node whose own disks are all old offers nothing: either would make every group lost after an intended restore of the whole cluster.

**What failed.** A witness that kept running never joined, so the controller now ends the storage nodes' incarnations when it finds its tick old. Its offer then
arrived between an old disk's attachment and its first heartbeat, and was missed in 2 of 2 seeds until pending attachments counted too.
Selecting the 16 counters at random changed the random stream of every simulation; a multiple of the golden ratio does not.
