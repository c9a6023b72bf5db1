# The status and two commands misjudged etcd's members

**Found by** an independent test of the operator's tools.

**Symptom.** An orderly stop ended the quorum without a warning: after two of five controllers had been re-imaged, after one of three had been removed,
and after `node remove` had deleted the member of a successor at the same address.

**Cause.** `join` ignored the previous role of a name, the status inferred etcd's size from the map, and `node remove` matched by address.

**Fix.** A known name stays a controller by default. The status has etcd's own count of voters. `node remove` matches by name, also for a former controller.
Members are not removed automatically, because an old map names too few controllers. `MAJORITY_AT_RISK` does not make `node wait` fail, since the runbooks wait in that state.

**Cost.** The status has a new field.

**Tests.** `tests/reproductions/restores/operator_reimaged_controllers_lose_quorum.py`, `tests/reproductions/controllers/operator_two_controllers_give_no_majority_warning.py`, `tests/reproductions/controllers/operator_node_remove_deletes_successor_from_etcd.py`.
