# Terminated ephemeral nodes kept the controllers from a quorum

**Found by** independent, model-run testing on real processes.

**How it showed.** A site lost power, its seven ephemeral nodes were terminated meanwhile, and one of three controllers did not boot. The other two formed no quorum, although every storage node ran.

**Cause.** While a controller is absent, a member votes only if most nodes that were running confirm that its data is the latest. Ephemeral nodes counted as missing witnesses, and on a large farm they are the majority.

**Fix.** Only permanent nodes count. An ephemeral node that answers with a later epoch still forbids the vote.

**Test.** `VoterAdmissionTest.EphemeralNodeCountsOnlyIfItHasLaterEpoch`.

**Cost.** Ephemeral nodes that answer no longer make up for permanent ones that are down. A takeover still waits its 30 s for them, because one may have the latest map.
