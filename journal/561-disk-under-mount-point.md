# A disk under the mount point hung the start

**Found by.** An independent test of the operator's runbooks.

**Symptom.** The node never joined, and logged nothing.

**Cause.** Only `disk add` checked the path.

**Fix.** Reading or writing a configuration fails if a disk, the credentials, or the data or runtime directory is under
`mount_point`.

**Cost.** None.

**Test.** `tests/reproductions/mounts/operator_disk_under_mount_point_hangs_start.py`.
