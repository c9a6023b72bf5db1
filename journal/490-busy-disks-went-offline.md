# A write burst took healthy disks offline

**Found by** the independent test of the storage layer. 14 nodes wrote 112 frames of 16 MiB to three disks of 40 MiB/s.
The disks went out of service 12 times, and the cluster was unavailable for over a minute.

**Cause.** A store counted as stalled if any request was 5 s old, including its time in the node's own queue.
Senders repeated the failed writes, so each round added load.

**Fix.** `DeviceQueue` gives the device at most 64 requests or 16 MiB of each kind: reads, durable writes and other writes.
The 5 s count only from the time at which a request is the oldest at the device. So no queue, in the node or in the device, counts,
and one hung request is still noticed while others complete.

The independent test of this fix found that a disk which had fallen to 1 MiB/s then stayed online, and stalled writers for as long.
So a device also counts as stalled if it works off a backlog at under 3.2 MiB/s and 13 requests a second.

**Cost.** The device's queue depth per kind fell from 256 to 64.

**Tests.** `tests/reproductions/disks/storage_busy_disks_go_offline.py`, and `SlowDiskTest` in `store_test`.
