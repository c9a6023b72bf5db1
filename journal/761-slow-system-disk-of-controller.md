# A controller's slow system disk stalled every mount

**Found by.** Independent test of storage faults under load.

**Symptom.** With 600 ms per flush on a standby controller's system disk, the restart of another node stalled all mounts until the delay ended.

**Cause.** The controller installed each epoch only after two flushes on that disk, and a restart takes many epochs.

**Fix.** With three or more controllers, the copy on a data disk (760) suffices after 100 ms. A controller without a data disk continues then too. The system disk gets the latest map in the background.

Why it is safe: a takeover finds the epoch on the data disk, and a node without one acknowledges no write. The epoch beside the etcd data can now be lower than the one in use, but never higher,
so the member claims no data that it lacks. It is then a weaker witness against another member's rolled-back disk. If that member votes, the storage nodes offer their later maps, which are restored or give `MAP_DIVERGED`.

**Cost.** Such a controller installs each epoch 100 ms late. With fewer than three controllers, every node still waits for its system disk.

**Test.** `load_slow_system_disk_stalls_cluster.py`: the stall lasted for all 12 s of the observation before, and 0.5 s now.
