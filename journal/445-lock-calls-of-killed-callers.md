# A killed caller released another process's lock

**Found by** independent tests of clients and of the core.

**Symptom.** A job was killed during a stalled `fcntl` lock call. Its rerun on that node, or its parent with an OFD lock, then lost a lock silently,
and a peer got it.

**Cause.** The aborted call still took its lock, and then released every lock of its owner. An OFD lock's owner is shared, and the kernel reuses
a dead process's owner.

**Fix.** An aborted call changes no lock, and returns the master's grant. A lock that it had taken before the abort ends with the close, like any other.

**Cost.** None.

**Tests.** `FileLockFenceTest.AbandonedCallNeitherTakesNorReleasesLocks`, and in `tests/reproductions`: `clients_killed_job_releases_rerun_lock.py` and
`core_killed_child_releases_ofd_lock.py`.
