# A repair filled small disks, and creates failed

**Found by.** Independent test of storage faults under load.

**Symptom.** A cluster that was 75% full after a loss gave `ENOSPC`. Its small disks were at 98%, and its large ones at 65%.

**Cause.** A repair gave every disk the same number of copies, up to 99%. From 97%, no directory on a disk grows.

**Fix.** It first prefers the disks that stay under 90%.

**Cost.** A repair of a nearly full cluster has fewer targets at a time.

**Test.** `load_repair_overfills_small_disks.py`.
