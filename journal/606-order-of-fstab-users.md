# Users of an fstab mount were not ordered with the node

**Found by.** An independent test of the package under systemd.

**Symptom.** A service with `RequiresMountsFor` got `ENOTCONN` at boot and at shutdown.

**Cause.** The dead mount that reserves the mount point makes the mount unit active early, and systemd then treats it as local.

**Fix.** A generator orders the mount unit after the node, which covers the shutdown. An active unit has no start job to wait for, so it also orders each
unit file that names the mount. Without the reservation, other services would see an empty directory.

**Cost.** One `grep` of the unit files at each reload, on machines with such an entry.

**Test.** `tests/test_generator.py`, `tests/reproductions/packaging/package_fstab_users_not_ordered_with_node.py`.
