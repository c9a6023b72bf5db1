# A second upgrade from 0.1 never formed a cluster

**Found by.** An independent test of the operator's runbooks.

**Symptom.** After a rollback to a backup, the nodes refused each other's keys.

**Cause.** The first upgrade's keyring survived beside the restored credentials.

**Fix.** A node that still has the shared key ignores that keyring if it lacks the node's key and the data directory has
no copy. The node is then wholly in its state of release 0.1. With only the credentials restored, the keyring and its
revocations still apply.

**Cost.** None.

**Test.** `tests/reproductions/packaging/operator_second_upgrade_never_forms_cluster.py`.
