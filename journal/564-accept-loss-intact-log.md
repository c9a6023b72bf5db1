# `accept-loss` dropped an intact log

**Found by.** An independent test of the operator's runbooks.

**Symptom.** If a machine booted during the scan, its groups were kept, but 21 to 62 of 300 closed files were lost.

**Cause.** The command gave up every log of its earlier assessment.

**Fix.** It gives up only the logs that `--log` names. The controller drops the others in the step in which it resets
their group.

**Cost.** None.

**Test.** `tests/reproductions/disks/leads_accept_loss_drops_intact_log.py`.
