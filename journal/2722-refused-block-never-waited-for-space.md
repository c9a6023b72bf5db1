# A commit tried full groups for ever

**Found by** the simulation, with seeds 806,146 and 7,200,689. The flush of an unlinked file never ended.

**Cause.** On disks of 10 MiB, a block of 1 MiB is refused although no disk is 99% full. A group that refuses counts as full for 2 s, and the commit waits for space once all groups do.
A round of refusals took longer than 2 s, so that never happened. The commit neither started the survey that reclaims discarded blocks, nor reached its timeout. The unlink had no part in it.
It needs disks on which one block exceeds 1%.

**Fix.** Each refusal renews the marks of all groups that have refused this block. Both seeds then end within seconds.

**What failed.** With only that, the directed test still hung. The marks expired during the wait, which counted as a success and restarted the timeout of 10 minutes. Now only stored data restarts it.

**Cost.** None without a refusal.

**Tests.** `FullClusterTest.CloseOfUnlinkedFileEndsIfEveryGroupRefusesItsBlock`, and the seeds in `FaultCampaignTest.FlushOfUnlinked*` and `SnapshotCampaignTest.InodeIsFreedSoon*`.
