# Records of interrupted files filled the reserve

**Found by.** An independent test of access control.

**Symptom.** On a full cluster, 12,000 failing writers of an ordinary user made removal hang on all nodes.

**Cause.** Each interruption stored its path in a new block, without a check for space.

**Fix.** On overfull disks, records have no paths, which a listing takes from the inodes anyway. After 256 KiB of them, a node stores only a count and
waits for space. The files keep their marks in its log meanwhile.

**Cost.** In that state, `wutong interrupted` counts further files without naming them.

**Tests.** `tests/reproductions/space/access_interrupted_records_hang_full_cluster.py`.
