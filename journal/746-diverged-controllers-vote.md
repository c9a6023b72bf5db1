# Diverged controllers became part of the majority

**Found by.** Independent test of the operator's tools.

**Symptom.** The runbook for two histories ended without a quorum.

**Cause.** The former controllers were refused as nodes, but their members joined the new etcd. The runbook then erased two of its three members.

**Fix.** etcd grows by a member only after its node has been admitted. A node that is a member already does not wait.

**Cost.** None.

**Test.** `runbook_two_histories_ends_without_quorum.py`.
