# A restored etcd member with a removed id left no quorum

**Found by** a model-run test of the runbooks. [An earlier entry](1046-restored-member-with-removed-id.md) has the symptom.

**Cause.** A crashed member rejoins under a new id. Its restored data has the old one, so etcd exits as soon as a current peer rejects it.
Its saved epoch still made it one of the latest majority, and the third member never started.

**Fix.** After three such exits in a row, the member counts as one that was rejoining, and so has no vote. The other two then start. The peer that rejects it has applied its removal, and so has later data.

**Wrong guesses.** etcd logs the removal only as a warning, which its log level hides. A peer without a quorum answers no client, so the ids cannot be compared. What remains is the exit status of 0, which the launcher now passes on.

**Cost.** A member that is ended by a signal three times in a row before it votes may need a quorum of the others, or `wutong node trust-disk`.

**Tests.** `EtcdSupervisorTest.RestoredMemberWithRemovedId*`, and `runbook_backup_before_crash_leaves_no_quorum.py`, which failed before.
