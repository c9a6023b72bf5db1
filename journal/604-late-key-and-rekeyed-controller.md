# A late node never joined while a rekeyed controller was active

**Found by.** An independent test of the operator's tools.

**Symptom.** A node that started after the upgrade from 0.1 showed `NO_CONTROLLER` beside a healthy cluster.

**Cause.** It reports its key under the old cluster key, which a rekeyed controller lacks. The other controllers kept the report to themselves.

**Fix.** While a node of the keyring has no key, a controller without the old key fetches the other controllers' keyrings every 3 s.

**Cost.** Those calls, until each such node has started or been removed.

**Test.** `tests/reproductions/packaging/operator_late_upgraded_node_never_joins.py`.
