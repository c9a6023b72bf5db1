# `accept-loss` failed on full disks

**Found by.** An independent test of the operator's tools.

**Symptom.** After the automatic repair had filled the remaining disks, `accept-loss` stopped halfway with `ENOSPC`.

**Cause.** `/lost+found` and its entries had the limits of users' names. A resync of small blocks could also take the store's whole reserve.

**Fix.** Repairs may use the reserve, and a resync takes at most 3/8 of it.

**Cost.** None.

**Tests.** `tests/reproductions/disks/operator_accept_loss_fails_after_repair_fills_disks.py`.
