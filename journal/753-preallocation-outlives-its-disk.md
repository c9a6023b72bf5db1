# Writes into preallocated space were dropped after a crash

**Found by.** Independent test of the fixes for appends and preallocation.

**Symptom.** On a nearly full cluster that had lost a node, `close` gave `ENOSPC` and dropped 15 MiB of accepted writes.

**Cause.** A write into a preallocated range reserved nothing, although that space had been on the lost disk.

**Fix.** While a disk is offline or failed, a `write` reserves its space again.

**Cost.** Such a write can fail with `ENOSPC` on a nearly full cluster although it would fit.

**Test.** `appends_preallocated_writes_are_dropped.py`.
