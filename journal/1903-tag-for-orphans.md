# A former holder's orphan overwrote a peer's data

**Found by** earlier testing; [1542](1542-fork-events-for-orphans.md) and [1811](1811-an-inherited-tag-finds-orphans.md) have the attempts. After a fence or crash, an orphan without the locked descriptor had no link to the holder, so its changes were not refused.

**Fix.** Each exclusive grant stores a tag in the soft `RLIMIT_LOCKS` of the locker and the opener, and `ListAncestors` follows the tags of every process that it finds. The three objections of 1811:

| Objection | Answer |
| --- | --- |
| A reused process id would make a fence drop an unrelated process's writes. | The tag has the time of the grant, and names only a process that started before it. 1811 asked for the holder's start time, but a read of `/proc/PID/stat` can block, and a grant runs on the event loop. |
| It overwrites a user's limit. | Only an infinite limit or a tag is replaced, and never the hard limit. |
| It misses four kinds of orphan. | They remain, as an expected failure. Following tags transitively adds the orphans of a child that has taken a lock of its own. |

Keeping an inherited tag instead of replacing it was rejected on paper: after a scheduler's one lock, no job would get its own.

**Cost.** Up to four `prlimit` calls per exclusive grant, beside its round trip; 1811 measured 0.8 µs for one. A publish takes no file lock. A daemon that a holder has started now gets `EIO` with it, as the manual always said of descendants.

**Not tested.** The test machine's root lacks `CAP_SYS_RESOURCE`, so only holders of the node's own user were tagged.

**Tests.** `test_orphan_without_descriptor_changes_nothing`, `HolderTagTest`.
