# A failed or interrupted `disk add` stayed in effect

**Found by** the independent test of the operator's tools. After an interruption, the disk got replicas but was not in the configuration, so the next start dropped it.
After the failed addition of a copy, that copy displaced the original at its node's next reboot.

**Cause.** The node served the disk before anything was checked against the map or recorded.

**Fix.** The node first opens the disk, refuses it if its uuid is online elsewhere, and closes it. The command then edits the configuration, and only then is the disk served.
An interruption leaves at most a valid disk that is used from the next start or the next `disk add`.

**Cost.** The disk is opened twice, and the command needs a node with a lease.

**Tests.** `operator_interrupted_disk_add_drops_disk_at_restart.py` and `operator_failed_disk_add_displaces_good_disk.py` in `tests/reproductions`.
