# An old data disk kept the only controller from voting

**Found by.** Independent test of the maps on data disks.

**Symptom.** After a takeover and the removal of the other controllers, the survivor's data disk was restored from an earlier copy. `status` stayed at `NO_CONTROLLER`.

**Cause.** The fix of 766 waited for the controllers of that disk's map, although the system disk had a later one.

**Fix.** The map on the data disks names peers only if it has the later epoch.

**Cost.** None.

**Test.** `maps_old_data_disk_blocks_only_controller.py`.
