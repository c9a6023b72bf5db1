# A controller's failed system disk made groups unavailable

**Found by.** Independent test of storage faults under load.

**Symptom.** Writes to one controller's system disk failed. When another node restarted later, their common groups stayed unavailable, and the controller was fenced every 4 s.

**Cause.** A controller installed no epoch that it could not save.

**Fix.** It stops waiting for the save once its etcd member does not vote, and continues like any other storage node. The epoch is then on a majority of the other
controllers, as if this one were down, and an old saved epoch can only keep its member from voting. With fewer than three controllers, every node still needs the save.

**Cost.** None.

**Test.** `load_failed_system_disk_stalls_cluster.py`.
