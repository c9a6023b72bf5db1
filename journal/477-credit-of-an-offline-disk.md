# `close` failed with `ENOSPC` after a crash of a large disk

**Found by.** A check of the known issues.

**Symptom.** With disks of 16 GiB, 16 GiB and 128 MiB, the crash of one node failed eight closes after accepted writes.

**Cause.** A node's credit, and the controller's report from which it renews it, still counted the offline disk.

**Fix.** The credit is limited to the online capacity, at once when that falls.

**Cost.** With a disk offline, a nearly full cluster runs more surveys. Data that was buffered before the fence can still lack space.

**Tests.** `tests/reproductions/space/known_k23_close_fails_when_large_disk_is_down.py`.
