# Deleting files failed an intact disk

**Found by.** An independent test of open leads.

**Symptom.** With one node down, `wutong rm -r` made a small substitute disk fail, also at each later start.

**Cause.** A substitute keeps all tombstones. Range tombstones are in the manifest, which each commit copies, and the store admitted them without
counting either copy.

**Fix.** The store counts both. A full substitute drops its tombstones of file data below the horizon. It cannot raise its floor instead, because a
merge starts from the highest floor.

**Cost.** If that substitute is later merged with an old disk, the deleted data blocks return as unreferenced ones, which `fsck` reports. Tombstones
of inodes and entries are [compacted](690-deletion-on-a-full-substitute.md) instead.

**Tests.** `tests/reproductions/disks/leads_deletion_fails_substitute_disk.py`.
