# An orderly stop stranded a learner

**Found by.** Independent test of the operator's tools.

**Symptom.** One controller crashed, and another was stopped while the first caught up. etcd had no quorum until the stopped one returned.

**Cause.** The crashed member had left etcd and discarded its data, and its promotion needed both other votes.

**Fix.** An orderly stop waits up to 8 s while etcd has two voters and the map three or more controllers. A second crash in that second still stalls the cluster until that controller returns, as does a removal in the milliseconds after the check.

**Cost.** Such a stop takes longer.

**Test.** `runbook_orderly_stop_strands_learner.py`.
