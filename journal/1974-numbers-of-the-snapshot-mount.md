# The snapshot mount's inode numbers exceeded 2^53, and its file handles named other files

**Found by** an independent, model-run test with npm's `tar` and `open_by_handle_at`.

**Symptoms.** An archive of hard-linked frames had 9 or 10 of 20 with another frame's contents. A handle opened another file after a remount, and gave `ESTALE` after an eviction. The root's time was always 0.

**Cause.** `st_ino` was the serial number with a prefix in bits 53 and up, which a double rounds. Node ids were a count with generation 0.

**Fix.** `SnapshotNumbers` numbers each chunk of 2^20 inode numbers of a snapshot at its first use. The result is both `st_ino` and the node id, and can be inverted, so the mount answers the kernel's lookups of `.` and `..`.
The generation is random for each mount. The root's times advance when the list of snapshots differs, and the kernel caches them for 1 s.

| Other option | Why not |
| --- | --- |
| The live serial number | `diff -r` and `cp -a` take two versions with one `st_dev` and `st_ino` for one file. |
| A device for each snapshot | The kernel makes submounts only for virtiofs. Real mounts would have to follow the list of snapshots, in every mount namespace. |
| A hash | 40 million files in 53 bits collide with a probability of 8%. |
| An entry for each inode | The memory grows with every file that a backup visits. |

**Cost.** Two map entries for each chunk in use, until its snapshot is deleted. A walk through the root asks the node for the list once more each second.

**What remains.** An unchanged file has another `st_ino` in each snapshot and mount, so restic and borg need an option to skip it.

**Tests.** `test_inode_numbers_are_distinct_as_doubles`, `test_handle_of_snapshot_mount_outlasts_eviction_but_not_the_mount`, `test_time_of_root_changes_with_its_entries`.
