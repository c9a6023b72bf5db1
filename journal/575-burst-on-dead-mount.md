# The recorded load kept using a dead mount

**Found by.** CI, in `test_cluster_is_upgraded_node_by_node_under_load`.

**Symptom.** `ENOTCONN` on `logs/*.burst` after the node had restarted, in 1 of 15 runs.

**Cause.** The test was wrong. A client's working directory stays in the dead mount, and every other loop leaves it at
the first disconnection. The burst loop did not, and could outlast a restart of 0.3 s.

**Fix.** The burst ends at a disconnection. The checker, the limits and the load on a live mount are unchanged.

**Cost.** None.

**Test.** That test.
