# A reboot made a half-empty cluster refuse writes

**Found by** an independent test of storage faults. With disks of 0.5, 2 and 2 GiB at 42%, every create gave `ENOSPC` while a large node was stopped.

**Cause.** A survey subtracted the used bytes of all online disks from their usable capacity. The small disk limits that capacity, but the used bytes included the copies whose partners were offline.

**Fix.** While a disk is offline, the survey also computes what fits in the free space of the failure domains, and takes the larger result.

**Cost.** None.

**Tests.** `FullClusterTest.OfflineDiskLeavesTheFreeSpaceOfTheOthersUsable`, `tests/reproductions/space/load_reboot_gives_false_enospc.py`.
