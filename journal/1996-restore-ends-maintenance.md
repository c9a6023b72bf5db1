# A restore or takeover ended every maintenance

**Found by** independent, model-run testing of restores.

**Cause.** A restore adds 2^20 to the tick, which is 291 hours, and the end of a maintenance is an absolute tick.

**Fix.** `SkipToTick` moves that end by as much as the tick. The ticks of fences and detachments stay, because version checks compare them, so the backfill of other absent nodes still starts at once.

**Cost.** A maintenance can last longer by the age of the map's stored tick.

**Test.** `MapVerifierTest.RestoreKeepsTheRemainingTimeOfAMaintenance`.
