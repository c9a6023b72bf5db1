# Open descriptors survived the restore of a live snapshot (partly fixed)

**Found by.** Independent test of the storage and membership fixes.

**Symptom.** As in 737, but no epoch had followed the snapshot, and the workstation was suspended until the restored cluster had passed its tick.

**Cause.** The node compared its last tick with the present one.

**Fix.** It compares with the tick of its fence, which comes a few seconds after the restored cluster starts.
That applies only if its last map is an ancestor. Otherwise a node whose abandoned history had not written exited, as `known_k16_takeover_loses_log.py` showed.
A snapshot that is younger than those seconds when the node is suspended is still missed. An exact check needs the identity of each inode, and has not been tried.

**Cost.** None.

**Test.** `replicas_open_file_overwrites_others_after_old_snapshot.py`. `replicas_open_file_overwrites_others_after_snapshot.py` shows the open case.
