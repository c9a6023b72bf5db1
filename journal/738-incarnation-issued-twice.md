# A paused node resumed with the incarnation of another

**Found by.** Independent test of the operator's tools.

**Symptom.** A node that was paused during a restore read old contents after a peer's `close`, while `status` listed it as down.

**Cause.** A restored etcd issues incarnation numbers again, and the controller renewed a lease by that number alone.

**Fix.** A heartbeat carries the random id of its join, which must be that of the incarnation's record. The node is then fenced, and exits (737).

**Cost.** An added field.

**Test.** `runbook_paused_node_shares_incarnation_after_restore.py`, also with the restart.
