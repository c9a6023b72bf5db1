# At 256 snapshots the schedule stopped, and no command said so

**Found by** an independent, model-run test of the commands.

**Cause.** Manual snapshots could take every record, and the driver only logs a refusal.

**Fix.** The controller reserves each count plus one, and refuses a manual snapshot or a schedule that does not fit.

**Cost.** Fewer manual snapshots beside a schedule.

**What remains.** No health warning names an overdue snapshot. A table that an earlier release has filled, or deletions that stall, still stop the schedule with only a log line.

**Test.** `SnapshotTest.ScheduleKeepsItsShareOfTheTable`.
