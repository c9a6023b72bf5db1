# No command recovered from the loss of all controllers

**Found by** an independent test of the operator's tools.

**Symptom.** A takeover on a surviving node restored the map, and the node then exited, because it had not joined as a controller. Release 0.1 recovered.

**Cause.** A change of role needed a token from a running controller.

**Fix.** `take-over` makes the node a controller in its own keyring, and the restore keeps that role if the restored keyring has the same key.
etcd refuses such a node, so it could not notice a surviving quorum; the command therefore fails if any controller answers. Controllers that
are merely cut off form a second cluster, as after any wrong takeover, and [the lineage](521-map-lineage.md) protects its writes.
No trust is added: every node of the keyring can already read and write all blocks, and offer a map.

**Cost.** None.

**Tests.** `tests/reproductions/restores/operator_loss_of_all_controllers_is_permanent.py`, `tests/test_takeover.py`.
