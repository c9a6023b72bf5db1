# No warning named an overdue snapshot

**Found by** [entry 1984](1984-schedule-stopped-at-the-limit.md), which left it open.

**Cause.** Only the driver knew that the schedule had stopped, and it only logs.

**Fix.** Each node derives `SNAPSHOT_OVERDUE` from its own map and clock: 10 minutes into a period, no snapshot has been requested, or a request of that age is not ready.
That covers every cause, including a driver that is stalled, and needs no new message.

**Cost.** The map does not record when a schedule was set, so the warning also shows until its first request, for about a second. The alert waits for 5 minutes.

**Test.** `HealthWarningsTest.ScheduledSnapshotIsOverdueTenMinutesIntoItsPeriod`. No test stops a real schedule.
