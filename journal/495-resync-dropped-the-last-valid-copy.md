# One bad page and a reboot lost a closed file

**Found by** the independent test of the storage layer. A file was on one replica and a substitute. The replica's copy was corrupt,
so the returning disk got a placeholder, and the substitute then dropped the only valid copy.

**Cause.** `RepairBlock` asked only the present write set, which the substitute had left. During a merge it asked nobody.

**Fix.** It also asks the online members of the past write sets, and takes from them only exactly the local version. A version names one write, so any
disk's copy of it is right. If a past member that would drop its copy is offline, the resync copies everything else and does not complete.

**Cost.** Such a group stays degraded until that node returns or is removed, or the file is deleted. The node's log says so.

**Tests.** `tests/reproductions/disks/storage_substitute_copy_dropped.py`, and `RandomDamageTest`, which mixes damage to one disk with crashes of all nodes.
