# Frames went to a subdirectory of the local directory

**Found by** an independent, model-run test of the known limits.

**Symptom.** A job had made `shots` before the first mount. After systemd removed the dead mount, a job wrote and synced a frame in it, and exited with 0.

**Cause.** [Only the top directory](556-local-directory-under-systemd.md) was immutable.

**Fix.** Every directory and regular file below it is too. A directory gets the attribute before it is listed and loses it afterwards, so no entry appears or is replaced during the walk. `wutong umount` clears the attributes only if the top directory has its own.

**Rejected.** Moving the entries into a hidden subdirectory takes no walk, and covers symbolic links. But after a mistaken `mount_point`, the files there, perhaps the node's own, would seem to be gone. The attribute gives `EPERM` instead.

**Regression.** An independent test gave a `mount_point` above the node's disk, which the node refuses. The reservation had already made the disk immutable, so it failed after the correction. Such a directory is now left alone (`test_reservation_leaves_own_disk_writable`).

**Cost.** Each start opens every entry of the local directory, which is normally empty. A file's other hard links become immutable too.

**What remains.** A symbolic link cannot be immutable, and its target is not ours to change. A job can write through it; the reservation warns and names it.

**Test.** `test_reservation_protects_contents_of_local_directory`.
