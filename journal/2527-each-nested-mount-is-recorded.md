# The watchdog recorded nested mounts only every 5 s

**Found by** a review of the limits. [Entry 1852](1852-nested-mounts-after-a-triple-kill.md) had chosen the interval for its cost.

**Fix.** The watchdog reads the mount table at each change, and parses it only if a row that has its mount point differs.

**Cost.** 0.25 ms of CPU time for each change of any mount, measured over 200 mounts that grew the table to 226 rows. A machine with 100 nodes pays that 100 times; this was not run.

**What remains.** Linux reports a mount only after the fact, so three kills can still precede the record by that time.

**Test.** `test_watchdog_records_each_nested_mount`.
