# A power loss during a rejoin left etcd without a quorum

**Found by** an independent test of the control plane.

**Symptom.** Every machine booted with an intact disk, and the cluster never started.

**Cause.** Only a majority of the members starts without a quorum. A learner counted as one of them, although it has no vote.

**Fix.** A file marks the member from before its removal until its promotion. With it, the member neither starts nor counts without a quorum or `trust-disk`.
If it was promoted just before the power loss, the others start as they would beside a member that has lost its data. Older directories lack the file and behave as before.

**Cost.** A marked member whose vote is needed for a majority waits for `trust-disk`.

**Tests.** `tests/reproductions/controllers/control_power_loss_with_learner_never_recovers.py`.
