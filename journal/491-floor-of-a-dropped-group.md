# A dropped group kept a floor, and a merge erased the group

**Found by** the independent test that followed up leads from the storage layer. After `set-replica-count 2` beside a slow disk
and an orderly restart, a third of the files were gone from both intact replicas.

**Cause.** The record of a floor waited for journal capacity, and was appended after `DropGroup`. The empty copy then had the highest floor,
became the base of a later merge, and declared every older block deleted. A `RaiseFloor` that started during a drop did the same.

**Fix.** A drop waits for the floor records that started earlier, and `RaiseFloor` omits a group that is being dropped.
A floor that the earlier program has left is dropped at the disk's next attachment, because the store lists its group.

**Cost.** None.

**Tests.** `tests/reproductions/disks/leads_dropped_group_floor_erases_group.py`, and `SlowDiskTest.DroppedGroupKeepsNoFloor`.
