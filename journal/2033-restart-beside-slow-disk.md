# A restart ended the node if a disk write was slow

**Found by** independent, model-run testing. On busy CPUs, with disk writes of 0.6 s, `wutong node restart` ended the node and its mount in 3 of 7 restarts.

**Cause.** A `wutong-disk` helper with a write in progress outlives `execve`, and keeps the disk's lock. The next program took that for another user of the disk, and refused to start.
A start after a crash or a stop could meet the same lock.

**Fix.** A disk that the node has had before, and that is locked or claimed, counts as a device that is late. The start waits 10 s for it, and then continues without it. The node retries for 2 minutes, and then lists the disk as failed.
It never writes to a disk without the lock, and the pid file still excludes a second process of the same node. A path that is new in the configuration still stops the start.

**Test.** `tests/reproductions/disks/core_locked_disk_blocks_start.py`.

**Cost.** A disk that another program really uses is reported as failed after 2 minutes, instead of stopping the start at once.
