# Reserving space without a server

**Problem.** `write` compared a disk utilization of up to 2 s ago with 95%. Nothing counted the data that other nodes had buffered, so `close` could
fail. Nothing knew of pending frees, so writing and deleting 80 MiB in a loop gave `ENOSPC` on an empty volume of 377 MiB. `setxattr` had no check at
all: it filled the store's reserve, the log could no longer be written, and `rm` hung.

| Option | Why not |
| --- | --- |
| Each disk leases bytes to each writer | Data has no group until it is committed, and leases would have to follow every move of a replica. |
| One node keeps all credits | It needs a failover that collects them again, which is a survey anyway. |
| Divide the headroom among the nodes, and cap each node's buffers at its part | No messages, but the cap is 12 MiB on three disks of 300 MiB, and `df` stays seconds old. |
| Carry credits in heartbeats | A credit would be safe only after two rounds, about 3 s. |
| **A part of the headroom without asking, and a stateless survey beyond that** | Chosen. With disks of terabytes, no survey runs until the cluster is nearly full. |

These were compared on paper; only the last was built.

## What failed on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| 18 writers got `ENOSPC` with 5% free | A survey counts buffers first and disks second, so 18 MB in flight counted twice. | Repeat it while the shortfall is less than the buffered data. |
| `ENOSPC` at 40% right after a cluster formed | The capacity came from a report that preceded three of the five disks. | Compute it from the map. |
| `ENOSPC` took 60 s | The writer waited for a replica move that was itself short of space. | Do not wait for moves; do not count their additional copies either. |
| `creat` failed after everything was freed | A node dropped a fresh utilization below 75%, and fell back to the controller's older, higher one. | Keep every fresh value. |
| An assertion in the write buffer | A timeout cancelled a commit that a survey had started. | The step runs on after its timeout. |

## Filling unequal disks

One group per file can strand space. On three equal disks, a file that fills two of them leaves the third without a partner, at 67% of `df`.
Everything fits exactly as long as no failure domain has more than 1 / `replica_count` of the free bytes, so a file leaves its group only when such a
domain exists and the group has no replica in it. With three disks of 160 MiB, one file of 173 MiB went to three pairs, as 62, 56 and 55 MiB.

**Result.** xfstests generic/015, 275, 371, 619 and 747 pass, each on a new three-node cluster of about the size that it asks for. In the simulation, one
writer stores between 95% and 105% of `df` on disks in the ratios 2:2:2:6, 2:2:8 and 2:3:3:4:5.
