# systemd exposed the local directory

**Found by.** An independent test of the package under systemd.

**Symptom.** At shutdown, and at each restart with the man page's fstab line, systemd removed the dead mount. Jobs then
closed files in the local directory.

**Cause.** Only the dead mount protected the directory.

**Fix.** `reserve-mount-point`, which the node's service now runs too, makes the directory immutable. It reaches the
directory through a clone of the parent's mount, so an existing mount is no obstacle. `wutong mount` does the same for
the machine's own node. The man page has the manual's fstab line.

**Cost.** After a plain `umount`, `rmdir` of the mount point needs `chattr -i`. Local clusters do not set the attribute.

**Test.** `tests/reproductions/packaging/package_shutdown_exposes_local_directory.py`,
`tests/reproductions/packaging/known_k8_man_page_fstab_loses_files.py`.
