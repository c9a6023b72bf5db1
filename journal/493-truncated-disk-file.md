# A truncated disk file stayed healthy

**Found by** the independent test of the storage layer. After `truncate -s 64M` of a 512M disk file, `node wait` returned,
and the loss of another machine cost a third of the files.

**Cause.** A disk failed only without any valid superblock. The next write of the last copy extended the file again.

**Fix.** The file's size is compared with the opened one before each write, with each check of the superblock, and twice a second while the disk is idle.
A smaller file fails the disk.

**Cost.** One `statx` of cached attributes for each write.

**Test.** `tests/reproductions/disks/storage_truncated_disk_stays_healthy.py`.
