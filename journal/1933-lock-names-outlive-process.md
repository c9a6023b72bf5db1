# A crash or a stop forgot the names that may be locks

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** A job held an `O_EXCL` lock file across its node's crash, incremented a counter and removed the lock. After a pause of that node, a peer read the old count.

**Cause.** Only a restart saved `LockNames`. A name without a record is no lock, so its removal committed nothing.

**Options.**

| Option | Result |
| --- | --- |
| Treat each unknown name as a lock | Any start could follow a holder, so every `rm` of a peer's frame would commit all open files, for the life of the mount. |
| Mirror the names in `CrashMemory` | It misses a stop, and a crash that ends the mount. A job with absolute paths survives both. |
| A mapped file in the runtime directory, like `lock-holders` | Chosen. It covers all three, and ends with the machine, as the holders do. |

A record has the name's 64-bit hash, which the filter of evicted names already used, so 32,768 records take 768 KiB instead of 9 MiB.
For a return to 0.3.0, a restart also saves all names in that filter. After a crash of 0.3.0, the first option applies until the mount ends.

**Left.** A stop of 0.3.0 leaves nothing that tells it from a first start, so its names are lost once.

**Tests.** `test_removal_of_earlier_lock_name_commits_guarded_write` and `test_lock_name_survives_change_of_release`.

**Cost.** 2.75 MiB in the runtime directory, and one store of 24 bytes for each exclusive create and each rename. It adds no system call, round trip or flush.
