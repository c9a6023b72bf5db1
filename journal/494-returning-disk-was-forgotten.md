# A removed or displaced disk no longer counted when it returned

**Found by** the independent tests of the storage layer and of the operator's tools. After `node remove`, or after one start
from an old copy of a disk, the intact disk returned with the last copy of some groups. They stayed unavailable, and `accept-loss` deleted their files.

**Cause.** `ForgetDisk` erased the disk from every past write set for good.

**Fix.** The set keeps a *former member*: the disk's uuid, and the range of write counters from the stored one up to the current tick's first.
A disk that is attached with a counter in that range is a member of that set again.

**Why it is safe.**

- The lower bound is the test that any offline member must pass, and the member keeps the `verified_version` that a crash would have left it.
  So the disk is trusted exactly as if it had only been offline.
- Every later attachment of any copy raises its counter to the upper bound or beyond, durably, before the copy is served. So no copy that has
  taken a write, a prune or a drop since is in the range, and an old copy cannot grow into it. That also holds under a controller of the earlier release.
- The disk does not become a member of the sets that an old copy joined meanwhile: its counter is below that copy's, so it is forgotten there.
  A set with former members is not united with a later set.
- An earlier release that drops the field only forgets the disk, as before.

**Cost.** An extension of `PastWriteSet`, which is empty in a healthy group.

**Tests.** `ReturningDiskTest` in `block_test`. In `tests/reproductions`: `operator_accept_loss_deletes_files_on_online_disk.py`,
`operator_current_disks_ignored_after_old_copy.py` and `storage_old_copy_hides_current_disk.py`.
