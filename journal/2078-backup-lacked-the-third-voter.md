# A rolled-back controller voted because its backup knew only two voters

**Found by** repeated runs of the reproductions under load: `voters_rolled_back_controller_serves_old_file` read the old file once. 38 further runs did not repeat it.

**Cause.** A member lists the voters once a second, so a backup from just after the store's growth can have two of three. `ListUnverifiedNodes` took that count for the store's size.
With two members, no quorum can have formed without the one that answered, so the restored member voted.

**Fix.** The check also assumes the size to which the map's controllers let the store grow.

**Wrong guesses.** That a slow backup had let the node be fenced; eleven durations of 1 to 7 s changed nothing. And that a lease had outlasted the crashes.
The failing run left no logs, so its cause is inferred: with two voters written into the backup, 4 of 4 runs read the old file before the fix, and 0 of 4 after it. One of six real backups had two voters.

**Cost.** A member that crashes within that second waits as it would a second later.

**Not fixed (read, not run).** A backup whose saved map also lacks the third controller counts two present controllers as all. Its reports equal those just after a controller's removal.

**Test.** `AbsentControllerTest.RefusesRolledBackMemberThatHasNotRecordedThirdVoter`.
