# What two replicas cannot detect, and what no placement can repair

These were found by the independent test of the known limits, and stay open. Their scripts in `tests/reproductions` are expected to fail.

**Two old disks** (`known_k15_two_old_disks_lose_file.py`). Both disks are restored to a state from under 2 s before a crash, and the writer has crashed too.
Every disk and etcd then hold exactly what they would after a crash before the write, so no program can tell the two apart. Only a third durable copy of each flush could, which is `replica_count = 3`.

**Groups of format 1 that fit on no disk** (`known_k21_format_1_group_keeps_one_copy.py`). Five groups of 35% of a disk need ten replicas, and four disks hold two each.
A block's number contains its group, so only rewriting the files helps. `status` rightly shows `SPACE_MISSING`.
