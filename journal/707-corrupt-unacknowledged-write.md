# A bad page in an unacknowledged write stalled a recovery

**Found by** an independent test of the fixes to the storage layer. All nodes crashed while a log record was on only one disk, and that copy was corrupt at the restart. The log was never replayed.

**Cause.** The merge or resync gave the intact replica a placeholder, so neither could read the log. Likewise, a placeholder for an unacknowledged home write made the replica ignore its replay, which has the same version.

**Fix.** A disk that is in every past write set stores no placeholder for a log block. A write replaces a placeholder of its own version.

**Why it is safe.** Such a disk has every acknowledged write, unless its index is damaged there, which is checked. A recovery may end a log before any unacknowledged record, and tries each replica in turn.

**Cost.** If that disk was also restored to a state from just before the crash, the record is lost silently, as with [two old disks](508-faults-of-both-replicas.md).

**Test.** `UnacknowledgedDamageTest`.
