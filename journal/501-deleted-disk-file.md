# A deleted disk file kept counting as a replica

**Found by** the independent test of the operator's tools. After `rm` of a running node's disk file, `disk add` and `node wait` succeeded. The next restart lost the disk.

**Cause.** Nothing looked at the open file's link count.

**Fix.** The node declares such a disk with a cause, and the controller drains it. It stays online, because it may have a last copy.
Health is `degraded` while it has replicas, `status` shows `DISK_DELETED`, and `disk add` of its path fails until `disk remove`.

**Cost.** None. The declaration uses an existing field.

**Test.** `tests/reproductions/disks/operator_deleted_disk_file_stays_healthy.py`.
