# A late disk stayed failed, and a failed disk stopped the start

**Found by** the independent tests of the package and of the storage layer.

| Symptom | Cause | Fix | Test in `tests/reproductions` |
| --- | --- | --- | --- |
| After a power loss, devices that appeared 5 s late left the cluster unavailable. | A known path was opened once. | An absent device counts as offline, and is retried for 2 minutes. | `package_late_disk_stays_failed.py` |
| A disk file that was truncated under writes stopped its node's next start. | It had data but no superblock, which counted as a wrong path. | At a known path, such a disk counts as failed, and stays unchanged. | `storage_failed_disk_blocks_start.py` |

The retries end, because a device name can later be given to an unrelated empty disk, which would be formatted.

**Cost.** A node whose device is really gone starts 10 s later, and its repair 2 minutes later.
