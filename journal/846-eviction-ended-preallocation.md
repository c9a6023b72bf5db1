# Cache eviction ended a preallocation

**Found by** an independent test of 640.

**Symptom.** A node preallocated a file and then created 30,000 others. Once a peer had filled the cluster, the write into the range gave `ENOSPC`.

**Cause.** Each release of the file's lock ended the reservation, even if no peer had asked for the lock.

**Fix.** After an eviction, the reservation stays. The node takes the lock again 2 s later, and ends the reservation if a peer has changed the contents.

**Cost.** One lock request for each such eviction. A peer's writes into the range can count twice for those 2 s.

**Tests.** `PreallocatedSpaceOutlastsTheEvictionOfItsLockUntilAPeerWrites` and `tests/reproductions/space/appends_cache_eviction_ends_preallocation.py`.
