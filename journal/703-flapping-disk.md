# A disk that kept going offline was never replaced

**Found by** an independent test of storage faults. Each write of one disk took 7 s, and its groups kept one copy without end.

**Cause.** The disk returned within 32 s each time, and each departure restarted the backfill delay. Each return would also have cancelled a running backfill.

**Fix.** The delay restarts only if the disk's groups have become healthy since its previous absence. A disk that has left again before that gets a group back only after the group's backfill.

**Cost.** A reboot during the resync that follows a long absence starts a backfill at once.

**Tests.** `WriteSetTest.DiskThatKeepsGoingOfflineNeitherPostponesNorCancelsTheBackfill`, `tests/reproductions/disks/load_flapping_disk_is_never_backfilled.py`.
