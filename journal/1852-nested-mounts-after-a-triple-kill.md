# Nested mounts after a kill of node, watchdog and aborter

**Problem.** [Entry 1701](1701-mount-that-survives-a-crash.md) deleted the watchdog's record of the nested mounts, whose polling took 14% of the CPU with 100 nodes on one machine.
If all three processes were then killed during a lookup of a nested mount, its path led into the shared tree. With the record, it had got a placeholder. No release has had that record, although the message of the commit that restores it says so.

| Option | Verdict |
| --- | --- |
| Copy the mount table only when the node mounts | Nested mounts are added later. |
| Poll as before, at most once a second | The cost returns. |
| Poll at most every 5 s, and prefer the aborter's copy | Chosen. It reads the table a fifth as often, and only while mounts change; that cost was not measured. A mount of the last 5 s can still be missed. |

**Test.** `test_nested_mount_of_host_fails_after_crash_has_detached_it[True-True]`.
